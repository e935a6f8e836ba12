# 39: one batch has no bound

Status: fixed

**Found by** a model following leads from the code, and another reading it for crashes.

**How it showed.** A cursor with 600 open slots met one logged `gap` over them. The batch was 5.9 MB, which no client takes. A made-up cursor with 7,000 took 1.5 GB.

**Cause.** Each open slot gives an `abandoned` with a whole cursor, and the loop that gives the events before a record was the only one of four that never asked whether the batch was full.

**Fix.** It stops there, and the record waits for the next poll. Long cursors are not refused, since another node's window may be larger. A batch now holds at most one of them beside its own.

**Test.** `a_gap_over_many_open_slots_comes_in_batches_of_the_usual_size`, seen to fail with the fix taken out.

**Scripts.** batch_too_large and long_cursor_takes_memory pass.

**Cost.** None.
