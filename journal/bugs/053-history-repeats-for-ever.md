# 53: a range of over 65,535 slots gives its first block for ever

Status: fixed

Found by a model that read the code.

## How it showed

A block named a second version 65,000 slots back. The call gave the range's first block thousands of times, and did not end (`history_repeats_for_ever.py`).

## Cause

The call forgets what it gave over 65,535 slots back. A parent that is fetched by id can name one below that, which was fetched, given, and forgotten at once.

## The fix

A parent under that floor is named as a gap with its id, and not fetched. To take it as given would hide a version that never was.

## Tests and runs

`a_walk_back_past_what_the_call_remembers_repeats_no_block` fails with the planted fault `history-walks-under-its-floor`. The script passes.

## Cost

Such a gap may name a block that the call has given.
