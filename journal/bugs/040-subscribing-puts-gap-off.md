# 40: each new subscription puts an owed `gap` off

Status: fixed

**Found by** a model trying the known limits on real processes.

**How it showed.** Only the cursor knew that a parent was missing, the host's tip stood still, and the consumer subscribed anew every 4 s. The parent had no event after six windows.

**Cause.** The wait for such a parent lived in the subscription.

**Fix.** The cursor holds when the wait began, by the clock of the node's timers, with the mark of that run. It does so only while it has such a parent, so other cursors do not change with time.
Another run or node starts the wait anew, since it has had no chance to get the block. A consumer that saves no cursor after the wait began still gets the `gap` only once the slot has left the window.

**Test.** `subscribing_again_does_not_put_that_gap_off_while_the_tip_stands_still`, seen to fail with the fix taken out.

**Script.** resubscribing_puts_gap_off `how=again` passes. Its `how=one_leader` is what the specification asks for.

**Cost.** About 35 characters of the cursor during such a wait.
