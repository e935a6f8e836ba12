# 124: a validator that replays into the rest of a long outage gets neither blocks nor a verdict

Status: fixed

Found by a model testing the core (`replay_after_long_outage_stalls.py`).

## Cause

What was left to History stayed so, even in the window and after the host's root. The cause is that of [the wrong tip](122-wrong-tip-ends-repair.md).

## The fix

Once the slot after the root is one that was left, the rest of that stretch is looked for again, with a new budget. That paces itself: the next budget comes only when the root has passed all that this one brought.

## Tests and runs

`slots_that_were_left_to_history_get_a_new_budget_from_the_hosts_root_on`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

None.
