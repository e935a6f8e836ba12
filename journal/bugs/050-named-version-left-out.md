# 50: the version that the chain runs through is left out if the range ends at its slot

Status: fixed

Found by a model that checked a record of clients' requests.

## How it showed

The node had version A of a slot, and the next block named B. A range that ended there gave A and exited 0 (`history_omits_named_version.py`).

## Cause

Blocks past the range were read only while the range had an empty slot.

## The fix

The links of the next 32 slots are always read. Any later child is a far link. After an empty slot, the reading goes on to the anchor above it and 32 slots further, which takes in every child whose missing parent would put that slot in doubt.

## What failed, and what is left

`a_fork_of_any_length_hides_no_parent_that_the_log_names` expected a gap without an id. Where the child is now read, the gap has the id, and the test requires it.

## Tests and runs

`the_version_that_a_child_past_the_range_names_is_given_or_named` and `a_caller_that_pages_is_told_the_same_as_one_that_does_not` fail with the planted fault `history-ends-at-a-full-range`. The script passes.

## Cost

A call whose next 32 slots are not in the log fetches those blocks before it ends, and up to 64 after an empty slot. Its own blocks come no later. Fetching only their first sets would save most of that, and was not built.
