# 67: an outage from a slow holder takes three times its transfer, and a transfer holds up polls

Status: fixed

Found by a model testing peers on slow links (`outage_slow_holder.py`, `transfer_holds_polls.py`).

## Cause

1. While one block was fetched whole from a slow holder, the node asked it for images of the others. Each request timed out, and its answer was sent all the same, ahead of the fetch.
2. Repair and transfers shared one bucket, and one answer of a transfer can take ten seconds of a low rate.

## The fix

1. Such a holder is asked for no images. If the fetch took over 4 s, its next block is fetched whole at once, without a new timeout to show that it is slow.
2. Repair waits only for what repair has used. Transfers wait for all that the peer has used, so the total stays within `serve-rate`.

## Tests and runs

`a_slow_holder_is_asked_for_one_whole_block_after_another_and_for_no_images` and `a_transfer_that_overdraws_a_peers_rate_holds_up_no_poll`. Both scripts pass.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

A holder that was only cut off gives old slots again once that fetch has ended, or it has given a live set.
