# 6: an answered `SetRoot` is lost in a kill

Status: fixed

**Found by** a model testing the clients.

**How it showed.** After a kill just after the answer, the node came back with the earlier root or none, in 7 and 11 of 20 tries.

## Cause

The call queued a tick for the ledger's thread and answered at once.

## Fix

The root is still in force at once, and the answer waits until its record is durable. After 3 s it is `not_stored`, and the node goes on trying. `SetTip` does not wait.

Two details would have left the bug in:

- A job's answer waits for the commits that have begun, and the tick's own record is not in one yet. So the answer comes from a second job, which the first one queues.
- A call that repeats the root changes nothing, but must wait too. It is the retry after `not_stored`.

The embedded `set_root` now blocks and returns a `Result`. Making it async was the other option. A program that ignores the result would then still compile, and set no root at all.

## Tests

`an_answered_root_outlasts_a_kill` failed before the fix. `a_root_on_a_disk_that_hangs_is_in_force_and_said_to_be_not_stored` covers the new answer. The script `set_root_forgotten` passes, with 20 kills.

`a_subscription_right_after_a_lower_root_gets_no_gap_over_the_slots_that_it_holds` now subscribes while the call still waits. After the answer it would no longer need the delay that it tests.

## Cost

`SetRoot` takes one sync. An embedding program that reads the returned window needs a `?`.
