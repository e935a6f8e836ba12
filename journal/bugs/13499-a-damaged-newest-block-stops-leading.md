# 13499: a leader waits without end for a newest block whose only copy is damaged

Status: open

A model testing [the new rule](../evidence.md) found it. That rule caused it, where the node had begun a second chain before.

**How it shows.** One of two members is wiped on a quiet chain, and the other's copy of the newest block is damaged. The wiped one says for ever that it is still getting that block. The other member can lead, and so can a host that names the parent.

**Cause.** A node drops a block from its list only on a new record or a trim, and damage leaves neither.

**What to try.** Look at the newest blocks again whenever a read fails, and name the one before. That has a price: if another member with a sound copy is down just then, the wiped one builds past a confirmed block, where now it waits. So the holder should name the earlier block only once every member has said that it has no copy.

**Test.** `damaged_newest_block_stops_leading.py`.
