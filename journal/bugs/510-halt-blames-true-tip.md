# 510: while the chain is halted, `status` blames the host for a tip that it never set

Status: fixed

**Found by** a model using 0.6.0 as an operator would.

**How it showed.** For a few seconds after the last block, `status` warned `wrong_tip`, and named a slot below the true one that the host was setting.

## Cause

To judge the newest block, `status` took the block's age off the tip. That gives the clock's tip of that time, but a host's stands still with the chain.

## Fix

A host's tip at that time lies between that figure and its tip now. The finding comes only if the block fits none of those, and names the tip that the host did set.
A silent host was also said to have set the tip that the node had worked out from signed slots. That message now says so.

Having the node report its tip at each block would be exact, but would not help on a node of 0.6.0.

## Tests

`a_host_is_not_blamed_for_a_tip_that_stands_still_with_the_chain` and `a_silent_host_is_not_said_to_have_set_the_tip_that_the_node_worked_out` failed before the fix. The script `halt_blames_true_tip` passes.
