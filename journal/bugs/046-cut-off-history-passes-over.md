# 46: a cut-off node passes over its peers' blocks, and reports success

Status: fixed

Found by a model that checked a record of clients' requests.

## How it showed

A member was cut off and went on leading its own slots. History for a range that ended at one of those left out 15 of 25 blocks and exited 0 (`history_cut_off_passes_over.py`).

## Cause

A listing without an answer counted as an empty one. Contact with a peer was checked only before a gap, and not before a slot was passed over.

## The fix

To pass over a slot is now a step of its own, `History::pass_over`. Every failure of a peer sets `doubts_contact`, and then no empty slot is passed until a peer has answered afresh.

## What failed, and what is left

The first idea was to pass once any peer's listing had covered the slot. That is wrong if the cut falls between two pages: an empty peer has listed to the end, and the holder has not.

`a_node_that_reaches_no_peer_gives_its_own_blocks_and_names_no_gap` expected a cut-off node to pass over three empty slots. It now expects the blocks up to the first, and the error.

## Tests and runs

`a_node_that_is_cut_off_at_any_moment_passes_over_no_block_of_its_peers`, which cuts after each of 300 counts of requests, fails with the planted fault `history-passes-over-while-cut-off`. The script passes. The simulator now checks every call that ends, in a storm too, against the blocks of the honest peers that were in reach throughout.

## Cost

A cut-off node's History now ends with `catching_up` at the first skipped slot. Before, it went on through its own log.
