# 2208: a node that missed a change of slot length refuses that epoch

Status: fixed

Found by a model testing the cluster with a checker.

**How it showed.** `late_epoch_refused.py`. A member on the clock came back after an epoch had changed the length from 400 ms to 200. It refused that epoch for ever, and after 30 s it had refused 33 of its own blocks.

**Cause.** No epoch could move the clock's tip, even though that tip had been worked out without the epoch.

**Fix.** A past change is refused only if the node already has a leader for its slot, and so has followed the chain there by the old length. Otherwise the tip moves, as after a step of the clock.

**Tests.** `a_node_that_has_missed_a_change_of_length_takes_its_epoch_and_moves_its_tip`, and the script. The older test of the refusal had the bug's very trigger, so its node now has a leader for that slot.
