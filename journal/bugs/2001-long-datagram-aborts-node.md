# 2001: a few UDP packets from anyone abort any node

Status: fixed

Found by a model testing the intake, at 6c29d806. Version 0.6.0 does not have it.

**Trigger.** A well-formed parity packet of 1,304 bytes has to wait for its signature check. It needs no key.

**How it showed.** `range end index 1304 out of range for slice of length 1292`, and SIGABRT.

**Cause.** The fix of bug 901 let a permit be followed by a ticket that the port had not cut off. The function that trims a packet
before it is copied kept the whole datagram whenever it found a permit, and both places that keep copies had room for no ticket.

**Fix.** A packet is cut to its fragment and its permit. One constant sizes both kinds of copy, and the intake and the port share the ticket's length.
The other places that copy a datagram, the port's buffers and the relay's late permits, bound it by its own length or copy only the fragment.

**Why no test saw it.** The fuzz target `core` and `replay` give packets as the host's or with time for every check, so none ever waited.
The fuzzer also never changed a packet's length, and bug 901's own test used a keyed permit, which is short enough to fit.

**Tests.** `no_trailer_changes_the_verdict_of_a_packet_that_has_to_wait` panics without the fix.
`every_length_from_every_origin_is_counted_once_while_memory_is_full` and the fuzz target `datagram` guard the other paths.
The script is `trailing_bytes_abort_node.py`.
