# 59: `forward-to` does not get the blocks that are repaired after a cut

Status: fixed

Found by a model testing peers (`forward_to_misses_repair.py`). It was new in 0.5.0.

## Cause

Slots over 8 behind the tip come as images of whole sets, which go straight to the owner. Only workers hand fragments to the relay.

## The fix

A node that has spares or `forward-to` addresses turns such sets into k fragments again, and feeds them to the workers. So the one place that relays each index at most once still does.
That also covers a block from a slow holder, and a late block whose slot is still in the window, which 0.4.0 did not forward. Feeding waits while the relay's queue is a sixteenth full, so a fast transfer can't overflow it.

Asking peers for fragments instead would have missed those two paths, and put the transfer on live repair's connection. Handing the rebuilt fragments straight to the relay would have needed a second record of what was sent.

A late block of a slot that has left the window was still not forwarded, which was [bug 212](212-late-block-not-forwarded.md). Since its fix, every late block goes straight to the relay.

## Tests and runs

`a_block_that_comes_by_transfer_is_forwarded`. The script passes.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

## Cost

Such a node encodes and recovers each transferred set once more, so it catches up more slowly. That was not measured. Other nodes are not affected.

## What the fix broke

A model testing it found that a `forward-to` link slower than the chain stopped the member's own catching up: 30 s after a cut of 20 s it lacked 46 of 50 blocks. Live fragments alone kept the relay's queue crowded,
and transferred sets waited for it without end. They now wait for 100 ms at most, and then not at all until the queue has had room. The queue then drops, and counts, what the link can't carry.
`a_queue_that_stays_crowded_is_not_waited_for_until_it_has_had_room` tests the rule.
