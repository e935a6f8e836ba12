# 42: the Rust client says `invalid` after the node has taken part of the call

Status: fixed

**Found by** a model testing the clients.

**How it showed.** 1,280 fragments, the last one damaged, gave `Invalid`, and 16 ranges were delivered. A host that trusts "nothing has changed" and signs the block afresh equivocates.

## Cause

The client sent 1,024 fragments at a time, and passed on the answer to the last request as that of the call.

## Fix

Whatever fits one request, about 3,400 fragments, goes in one, and is refused whole. A larger call is still split, and an `invalid` after its first part becomes `PartlyTaken`.
The client can't check the fragments first, since it has neither the schedule nor the window.

## Tests

`the_client_says_invalid_only_if_the_node_has_taken_nothing` failed before the fix. The script `submit_invalid_takes_some` passes.

## Cost

A call of 1.3 to 4 MiB holds that much of the node's memory for requests at once, where it held 1.3 MB.
