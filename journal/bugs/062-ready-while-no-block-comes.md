# 62: `/ready` is 200 while no block comes

Status: fixed

Found by a model testing as an operator, with a wrong schedule (`ready_with_wrong_schedule.py`) and with a tip far ahead on a new folder (`ready_without_any_block.py`).

## Cause

With a wrong schedule, each partner was replaced as fruitless before the suspicion had lasted a second, and no partners meant no suspicion.
A node without a block took the start of its log for its place, and that is its own wrong tip.

## The fix

The word of a partner that was far ahead lasts for 30 s after it has gone. A node without a block is also behind by as much as a peer's newest block has moved since it first named one.
Comparing with zero instead would call a new node behind on a chain that halted long ago.

The first try made a peer that withholds a block get 494 requests in 100 s, where a test allows 12: the suspicion now lasts, and witnesses are visited even on the bench.
Such a witness is now polled, which also keeps the node from saying that it is cut off, and is asked for nothing until its time on the bench is over.

## Tests and runs

`a_node_that_drops_each_partner_as_fruitless_still_knows_that_it_is_behind` and `a_node_without_any_block_is_behind_peers_that_get_new_ones`. Both scripts pass.

`liars_neither_stall_catching_up_nor_spoil_a_fetch` had passed only through this bug. Three of its six members claim to be 29 slots ahead, which is enough to make a node behind. It now waits until the node has caught up, and not for `/ready`.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

Two liars can keep a node polling five witnesses a second for 30 s after they were dropped.
