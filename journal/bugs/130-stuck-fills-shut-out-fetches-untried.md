# 130: five stuck fills shut out History and fetch

Status: open

Found by a model testing the clients.

**Trigger.** Five fills stop reading in a gap.

**How it showed.** All other History and fetch calls are `busy`.

**Cause, by reading.** A call holds its turn until its last part is read, with no deadline (api/src/service.rs).

**Proposed fix.** When turns run out, end the call that has been unread longest. Nobody has tried it yet.

**Test.** `stuck_fills_shut_out_fetches.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
