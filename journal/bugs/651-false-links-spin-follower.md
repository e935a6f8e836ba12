# 651: many false links make a follower spin

Status: fixed

**Found by** a `Follow` call that listed 32,000 blocks of 200 leaders, each with a made-up parent. The node used most of a core.
Lying leaders can fill the list of a follower that seldom forgets in the same way.

**Cause.** Each search was chosen by going through every wanted block, and each leader may fail ten times a second.

**Fix.** Each leader has a queue in order of when its blocks are due, so a turn looks at one block for each leader. The order is as before.

**Not chosen.** A cap on all leaders' failures together would make an honest chain of ancestors wait a slow round of the liars for each block.

**Test.** `a_turn_looks_at_one_block_of_each_leader_however_many_are_wanted` failed without the fix.

**Result.** The first 3 s of that call took 1.1 s of CPU in place of 2.6 s. Each wanted block has a second entry, which the API's memory counts.
