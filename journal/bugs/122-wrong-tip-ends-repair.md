# 122: after a tip that was too far ahead has come back, missed live blocks are never repaired

Status: fixed

Found by a model testing the core (`fast_clock_ends_repair.py`).

## Cause

With the wrong tip, live blocks were fetched as an outage that ended at the wrong window. At half of the log its rest, which was mostly still to come, was left to History for the whole run.

## The fix

No slot from the window's tail on is ever left to History. If the tail falls back by over 16 slots into such a stretch, all of the stretch is looked for again, with a new budget.

## Tests and runs

`slots_that_were_left_to_history_are_fetched_once_the_window_has_come_back_to_them`. The script passes, and the blocks of the wrong time come too.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A host that moves its tip back into the stretch lets the outage take another half of the log.
