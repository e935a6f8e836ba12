# 4604: a leader that is changed and changed back loses a block that the log holds

Status: fixed

Found by a model that tested the fix of bug 4001.

**How it showed.** A lone node logged the true leader's first set. `SetEpoch` named a wrong key, and one fragment of that key came. Then the true leader was back, and its other sets came. Followers got `missing`, and History a gap.

**Cause.** The wrong key's fragment began a new version of the slot. So the block lay in two versions, and readers pick one.

**Fix.** Where the picked version is incomplete, a read by root takes the sets of all versions that the present leader signed. Roots chain the sets, so that can't splice two blocks. Fetch, History, peers and a follower's search all read that way.
That alone did not help the follower: its search handed the whole block to repair to be logged, and a lone node runs none. There it is now given without being logged.

**Wrong guess.** The report said that History gave the block, so `Follow` was the first suspect. The script had taken the id in History's gap for a block.

**What stayed** is [bug 4613](4613-a-split-block-without-a-child-is-not-listed.md).

**Test.** `leader_changed_and_back.py`.

**Cost.** A read by root in an incomplete slot with several versions searches the log's indexes, and reads a set of each version.
