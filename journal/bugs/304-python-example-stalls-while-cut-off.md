# 304: the Python example stalls while its node is cut off

Status: fixed

**Found by** a model checking a record of clients' requests.

**How it showed.** The example had an unread `expired`, and its node's only peer was down. It stored nothing for 35 s, and lost the 50 blocks that the log trimmed meanwhile. `tail --fill` beside it lacked none.

**Cause.** It called History and FetchBlock inside the batch's transaction. A refusal undid the batch, which then came again.

**Fix.** An event now only notes what is missing, in the same transaction as the cursor. A second thread makes every call, and takes new rows first. To catch the refusal would have been less work, but a call that waits for a silent peer holds up the events too.
The example keeps one version of each slot, so it now sets `skip_last_round`.

**Test.** `check_that_a_call_holds_up_no_event`, in the example's check, lets the call for a `gap`, an `expired`, a `late` and a saved row hang and then fail. It replaces a check of the saved row alone.
The finder's script lost 50 blocks before, and none now.

**Cost.** A filled block may be stored after later ones. The example's file gets a table for `late` events.
