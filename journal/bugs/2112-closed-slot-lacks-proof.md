# 2112: a slot that closes inside the window lacks its peers' proof until the window has passed

Status: fixed

Found by a model testing the simulator's seeds on real nodes, at 6c29d806.

**Trigger.** A `late` block closes a slot inside the window, and peers find a conflict in it while the node is down.

**How it showed.** The node said ready, and had no `conflict` 8 s later.

**Cause.** Repair dropped what was offered of a closed slot, and comparisons covered only slots behind the window.

**Fix.** It is [bug 986](986-closed-slot-in-the-window-takes-no-proof.md), whose fix came after that release.

**Tests.** `a_peers_proof_reaches_a_slot_that_is_closed_inside_the_window`. The script is `closed_slot_takes_no_proof.py`.
