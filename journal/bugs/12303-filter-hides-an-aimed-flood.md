# 12303: with the filter, a node loses blocks that plain sockets keep

Status: fixed

Found by a model testing the packet path.

**Trigger.** The node has enough workers to steer packets to its sockets by signature. A forger sends 100,000 packets a second whose signatures begin alike. The node then pauses, for as long as fills four fifths of its sockets.

**How it shows.** One socket of four overflowed by 29,000 packets, and a block was lost. With `kernel-filter = "off"` nothing overflows.

**Cause.** Steering learns the sockets' shares only from packets that are read from sockets. The ring takes them all, so steering never saw the aim, and went on when the ring filled.

**Fix.** Behind a ring, packets are spread at random. The sockets are then only a reserve.

**Cost.** What overflows the ring is read without steering, which takes 10 to 25% more CPU.

**Tests.** `a_flood_that_is_aimed_at_one_socket_overflows_a_ring_into_all`, and `filter_hides_aimed_flood.py`.
