# 383: an old rival set is judged by its first packet alone

Status: open

The fix described here is commit f3633f1, which was reverted with its tests. With it, the audit's `splits` saw 28 fragments relayed twice, probably since 381's fix sends a fragment once alone and once inside a late proof. The other four fixes shared that commit. To put them back, take the mended test of 384 from 4d727de.

**Found by** a model testing the core. The fix of 68 left it.

**How it showed.** A slot lacked its first set, and was just behind the window. A larger rival of that set came whole. In order it gave no `conflict`, and in reverse it gave `overlap`.

**Cause.** A data fragment shows only that its set reaches as far as itself. Two filters took the first packet for the whole set: the worker kept one packet of a set for each batch, and the checker remembered a root once a packet had shown nothing.

**Fix.** The worker keeps the highest data fragment and one parity fragment, which show all that a set claims. The checker remembers a root only if it is a logged set's. It also holds a packet against the next logged set and the last, since a closed slot can have holes too.

**Tests.** `a_later_packet_of_an_old_rival_set_is_judged_and_forwarded` and `a_batch_keeps_the_packets_that_show_most_of_an_old_set` fail with their planted faults. `old_rival_set_judged_by_first_packet.py` failed before, and passes.

**Cost.** A packet that is too old costs a worker up to two more parses and one copy. One of a set that is not logged costs up to three reads, within the same 2% of a core.
