# 12303: with the filter, a node loses blocks that plain sockets keep

Status: open

Found by a model testing the packet path.

**Trigger.** The node has enough workers to steer packets to its sockets by signature. A forger sends 100,000 packets a second whose signatures begin alike. The node then pauses, for as long as fills four fifths of its sockets.

**How it shows.** One socket of four overflowed by 29,000 packets, and a block was lost. With `kernel-filter = "off"` nothing overflows.

**Cause,** by reading. Steering learns the sockets' shares only from packets that are read from sockets (`port/src/reader.rs`). The ring takes them all, so steering never sees the aim, and goes on when the ring fills.

**A fix to try.** With a ring, spread packets at random, since the sockets are then only a reserve. Or count the shares in the filter.

**Test.** `filter_hides_aimed_flood.py`.
