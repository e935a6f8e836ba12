# 11037: a forger can hide an equivocation

Status: fixed

Found by a model testing the packet path.

**Trigger.** A fragment of a block's second version comes only once or a few times, in one of three cases.

- The block has left the window, and a forger sends 1,200 or more fragments of old slots a second.
- The block is in the window, and a forger sends 280,000 packets a second in groups of 15.
- The slot is in the window, but the node has closed it to make room for one key's many tiny sets.

**How it shows.** The conflict is never reported. In the first case, 3 to 16 of 20 were hidden, with no `overload`. In the second, 8 of 20 were, with `overload`.

**Cause,** by reading. `old_packets.rs` in the node keeps 64 unchecked packets, and each check rests 50 times as long as it took. The second case is bug 12302's. In the third, packets of a closed slot inside the window are not held against the log.

**Fix.** The second case went with bug 12302. For the others, a closed slot's packets now go the way of old ones, and that way has two steps.
Signatures are checked in batches, and roots are looked up in the archive's index, on a third of a thread. Only roots that the log lacks wait for the slow reads, by leader. So forgeries and replays of logged sets don't take their place.
A model testing that fix hid 9 of 20 by repeating one honest fragment of a set that was never finished. Such a fragment now waits only once, and what the ledger has no room for stays in its lane.

**Cost.** Up to a third of a core while old packets flood the node, and 1.6 MB for those that wait. Before, each worker had checks of its own, at 2% of a thread.
A model testing the fix found that this cost a member with one core 7 blocks of 20. So while packets wait for 20 ms, or the workers are under pressure, the checks take 2% and a batch gives them four packets. Three runs side by side then lost 0, 0 and 3 blocks, against 15, 7 and 5 without that, and 3, 0 and 2 before the fix.

**Result.** All 20 equivocations were reported beside 2,000 and 20,000 forgeries a second. Faster forgers are [bug 13801](13801-fast-forger-hides-old-conflicts.md).

**Tests.** `forger_hides_equivocations.py`, `a_closed_slots_packet_is_kept_for_a_check_against_the_log` and `a_flood_of_one_lane_neither_keeps_out_nor_holds_up_another`.
