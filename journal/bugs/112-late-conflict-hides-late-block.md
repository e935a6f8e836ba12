# 112: History leaves out a late block if a conflict was logged in its middle

Status: fixed

Found by a model that tried the suspected faults.

## How it showed

After a restart, History gave nothing for a slot whose late block fetch gave from the same log (`late_conflict_hides_late_block.py`).

## Cause

A late proof does not wait for the turn of a late block, so its records can lie between that block's sets. `LateRecords` kept one try, and dropped the block's first part for the proof.

## The fix

It keeps the try that has sets apart from the one that is ending. Making the proof wait would not have mended the logs that exist.

## Tests and runs

`a_late_conflict_between_the_sets_of_a_late_block_does_not_hide_it` fails with the planted fault `a-late-proof-ends-another-slots-try`. The script passes, before a restart and after.

## Cost

None.
