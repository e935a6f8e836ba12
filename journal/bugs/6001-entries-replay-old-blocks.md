# 6001: a new schedule gives a client of entries old blocks

Status: fixed

It came with the fix of [bug 5605](5605-entries-skip-blocks-below-the-tip.md) (c4c1cd09). A model that tested that fix found it, and no release had it.

**How it showed.** A block of an old slot came after the client had connected. At the next change of schedule, the client got 37 blocks from before its call.

**Cause.** The follower kept only the lowest slot of which the log had got more. A new schedule makes it look again at all slots from there on.

**Fix.** It keeps the set of those slots, and looks again at only them.

**Cost.** None that we know of. The set has at most a window of slots.

**What failed.** Our first script sent a block that was not its child's parent. That conflict rightly brought the child too.

**Test.** `entries_replay_old_blocks.py`.
