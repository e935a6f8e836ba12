# 302: the host's unfinished slots starve others at 256 MiB

Status: fixed

Found by a model testing the fix of [bug 195](195-hosts-sets-starve-other-blocks.md). Version 0.5.0 dropped the host's sets, and did not have it.

**How it showed.** The host left one 40 MB slot unfinished, and one of 16,000 sets of 4:4. Of eight honest blocks whose packets came 20 ms apart, none arrived.

**Cause.** The host's half of the pool left out the slot that was being submitted, and 512 KiB of every other. So its sets, which are never dropped, still reached 7/8.
From there on memory counted as short, and every other set was dropped at 150 ms.

**Fix.** One rule ends this and [bug 303](303-hosts-whole-small-sets-refused.md). All of the host's sets count, and they come off the pool first. Memory is short when the others fill 7/8 of the rest.
The host opens any set up to 3/4 of the pool, which is about where a quarter of `memory-limit` is still free. From there to 5/6, only slots whose sets come whole open more.
Recovered sets now also leave the host whatever it holds beyond the borrowed memory, since a long sync could otherwise push its sets out.

| Option | Why not |
| --- | --- |
| One cap for all of the host's sets | A host at the cap could not submit a sound block for a window's length. |
| No cap for sets that come whole | A set with data alone looks whole until its search has failed, and each slot can leave a few sets unfinished. |

**Cost.** A host that had left about 40 further slots unfinished past 3/4 of the default pool was refused whole sets too, which was [bug 405](405-hosts-unfinished-slots-shut-out-its-sound-block.md).
A set that is open always takes more fragments, so a host that opens many sets and then fills them can pass 5/6.

**Test.** `a_host_that_finishes_none_of_its_slots_leaves_others_room` now has one huge slot and 70 small ones too, and an honest block. It lost that block without the fix. The finder's script gets 8 blocks of 8.
