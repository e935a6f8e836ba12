# 115: a second outage has no limit while an old block is being fetched

Status: fixed

Found by a model testing suspicions (`second_outage_has_no_limit.py`): 3.6 MiB came into a log of 4 MiB.

## Cause

There was one budget. It admitted every slot above its outage, and a slow fetch kept it open.

## The fix

A slot above every running outage that has left the window begins another. Each counts all that is filled from its own beginning.

## Tests and runs

`an_outage_that_follows_closely_on_another_has_a_limit_too`. The script passes, with 1.9 MiB.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

An outage that is still being filled is also charged for a later one.
