# 2009: one reader shuts the host and all new addresses out of the TCP ports

Status: fixed

Found by a model testing the guards on each port, at 6c29d806.

**Trigger.** An address makes one allowed call, which on the port for entries takes no token. Then it opens 100 silent connections a second.

**How it showed.** Every call of a client 20 ms away ended with "transport error".

**Cause.** A full lobby closed a connection of an unknown address before any of a known one. A known address could so hold 31 of the 32 places.
The host's addresses also shared one list of 64 with the readers'.

**Fix.** The lobby has three groups: the host's addresses, other known ones, and the rest. The largest group loses a connection, and within it the largest crowd. Each role has its own list.

**The option that lost.** Protecting only the first few connections of a known address leaves the same hole to a reader with eight addresses.

**Tests.** `readers_that_have_shown_a_token_push_out_neither_the_host_nor_a_new_address`, and the script `reader_shuts_host_out.py`.
