# 47: after one read error, the whole rest of the range is `not_found`

Status: fixed

Found by a model testing the log.

## How it showed

One segment was cut short, or no descriptor was left for a second. History named all 36 slots `not_found`, though fetch gave 30 or all of them (`history_gap_on_read_error.py`).

## Cause

The node turned the log's error into "no answer", and History then stopped following the log as it would a dead peer.

## The fix

The log's listing has a type of its own, with no "no answer". A lack of descriptors ends the call with `busy`, in the log or on the way to a peer. On damage, `Listing::of_log` narrows the range until it has the slots that can't be read.
Peers may still fill those. Otherwise they are a gap with the reason `damaged_log`, and the call goes on.

## What failed, and what is left

A refusal for damage would have been shorter, but a fill gives up the rest of its range on an error that is not temporary.

The test then found a sound block that was called damaged. Listings had just begun to read on to a slot's closing, for its proofs, and that lay in the damaged segment. `Archive::held_among` now falls back to the sets alone.

## Tests and runs

`damage_costs_a_listing_only_the_slots_that_it_touches` and `a_lack_of_descriptors_is_an_error_and_no_damage` fail with the planted fault `a-read-error-ends-the-logs-listing`. The script passes with both faults. With the cut segment it gives the 30 blocks, and names the other six.

## Cost

A gap has a third reason. Finding a damaged slot takes up to 64 look-ups.
