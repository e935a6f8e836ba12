# 986: a slot that a late block closed inside the window gets no proof from peers

Status: fixed

Found by the simulator, as seeds 41866 and 42561. They fail at 6c29d806 too.

**Trigger.** A late block closes a slot that is still in the window, as when it replaces a torn version. Peers find a conflict in that slot, and the node misses the one time that they send its proof.

**How it showed.** The node never reported the conflict, though every poll offered it.

**Cause.** Repair drops what is offered of a closed slot. Comparisons cover only the slots behind the window, and peers name there only the proofs that they found late.

**Fix.** Such a slot is compared with each partner that offers its block, and once more if that partner offers a proof.
Taking the slot for merely ended would have been shorter. But only a comparison looks up the proofs that the log has of a closed slot, so a conflict could have come twice.

**Test.** `a_peers_proof_reaches_a_slot_that_is_closed_inside_the_window` fails without the fix.
