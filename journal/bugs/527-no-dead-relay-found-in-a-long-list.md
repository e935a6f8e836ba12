# 527: no dead relay is found in a long list

Status: fixed

**Found by** a model that read 0.6.0's relay.

**How it showed.** With over about 12,800 lines in the peer list, no dead relay was ever replaced.

**Cause.** Probes left at 6,400 a second, and a member counts as dead only after a second probe. The first had gone stale by then. The kind is wider: from about 3,800 lines on,
two rounds no longer fitted in the 1.2 s before the slot, so the end of the list was found late.

**Fix.** The bursts grow with the list, so that a round takes at most 400 ms. A relay that dies later is now [found by its echoes](../heeding-echoes.md).

**Test.** `a_dead_member_is_found_before_the_slot_in_a_list_of_any_length`, up to the longest list of 20,000.

**Cost.** A leader of such a list sends 50,000 probes a second while it probes, which is 52 Mbit/s.
