# 5116: at full load, most held packets are turned away

Status: open

It is what is left of [bug 3803](3803-far-lag-loses-the-first-blocks.md). A model that fixed that bug named it.

**How it shows.** A node starts on RPCs that lag far. With the least `memory-limit`, it lost 6 of 12 blocks of 60 sets, and said `overload`. That breaks RP5. It lost none when the RPC lagged by 100 slots.

**Cause.** [Held packets](../holding-packets.md) get half of the sets' memory, and full load brings 2 GB in the 6.4 s.

**Why it is open.** No fix was built. Holding only k fragments of each set would halve the need. The rest would have to go to the disk, outside the log.

**Test.** `held_far.py sets=60 k=32 memory=187MiB`.
