# 130: five stuck fills shut out History and fetch

Status: fixed

Found by a model testing the clients.

**Trigger.** Five fills stop reading in a gap.

**How it showed.** All other History and fetch calls are `busy`.

**Cause.** A call holds its turn until its last part is read, with no deadline.

**Fix.** When turns or the API's memory run out for a process that is within its own share, the node ends the call of another process that has gone unread longest, if that is 3 s or more (api/src/fetches.rs). A fill just calls again.

Freeing only the turn would not do. Each stuck call also holds 5 MiB, so twenty would have shut out subscriptions too. HTTP/2 frees what it has buffered only when the connection closes, so the node closes one that carries no other call.
A plain deadline would fail `keelway history | less` on an idle node.

**Test.** `only_a_stuck_call_makes_way_and_only_for_a_process_that_is_within_its_share`, seen to fail with its planted fault. `stuck_fills_shut_out_fetches.py` passes.

**Cost.** While over five calls compete, one whose caller pauses for 3 s ends with `busy`. A stuck call on a connection with other calls keeps its memory, within its process's share.
