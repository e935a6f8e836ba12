# 180: a conflict that a fill got from History comes again on another node

Status: open

Found by a model that repeated the record check on the fixed code. It is new with the fix of [60](060-block-without-its-proof.md), since a fill of 0.5.0 gave no conflict at all.

**Cause, by reading.** The fill gives the conflict as its own event, so the node's cursor never learns of it.

**Test.** `fill_repeats_conflict.py`. It failed 2 of 2, and its control passes.
