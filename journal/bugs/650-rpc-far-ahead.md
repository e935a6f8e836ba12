# 650: an RPC that is far ahead for a moment shuts the chain out

Status: fixed

**Found by** a mock that added 500 slots to two replies in a row. The node refused every later block as too old, also after a restart,
and called the mended RPC behind. That lasts until the chain reaches the window, which can take up to two epochs.

**Cause.** The tip never goes back, and the only guard was a second `getSlot` a moment after the first.

**Fix.** A jump past the window is refused if it would leave behind a slot that leaders have just signed. The status says so.

**Limit.** Signatures can mislead too: a node that is behind may be getting old blocks by repair or replay. So they outweigh an RPC for
only `window-behind`. One that is wrong for longer, or while no blocks come, is still believed.

**Test.** `an_rpc_that_is_far_ahead_for_a_while_costs_no_block` failed without the fix.
The fix of [bug 662](662-a-wrong-rpc-misplaces-the-window.md) ended the limit.
