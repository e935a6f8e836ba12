# 383: an old rival set is judged by its first packet alone

Status: fixed

**Found by** a model testing the core. The fix of 68 left it.

**How it showed.** A slot lacked its first set, and was just behind the window. A larger rival of that set came whole. In order it gave no `conflict`, and in reverse it gave `overlap`.

**Cause.** A data fragment shows only that its set reaches as far as itself. Two filters took the first packet for the whole set: the worker kept one packet of a set for each batch, and the checker remembered a root once a packet had shown nothing.

**Fix.** The worker keeps the highest data fragment and one parity fragment, which show all that a set claims. The checker remembers a root only if it is a logged set's. It also holds a packet against the next logged set and the last, since a closed slot can have holes too.

**Tests.** `a_later_packet_of_an_old_rival_set_is_judged_and_forwarded` and `a_batch_keeps_the_packets_that_show_most_of_an_old_set` fail without the worker's and the checker's part of the fix. No test saw the check against the next set go, so `an_old_packet_is_held_against_the_sets_beyond_a_closed_slots_hole` was added. `old_slot_gets_news.py how=rival` fails on 0.6.0, and passes.

**Cost.** A packet that is too old costs a worker up to two more parses and one copy. One of a set that is not logged costs up to three reads, within the same 2% of a core.
