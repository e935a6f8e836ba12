# 90: one slot takes over 200 MB of the log

Status: open

Found by a model testing full load.

**Trigger.** A lying leader has each of 16,384 sets dropped, then whole, and then rivalled.

**How it showed.** The slot takes 249 MB of the log, not 200.

**Cause, by reading.** Sets, remnants and conflicts are each bounded alone, and nothing bounds their sum (reassembly/src/sequencer/slot.rs).

**Proposed fix.** One budget of bytes for the slot, padding included. Nobody has tried it yet.

**Test.** `slot_logs_over_200_mb.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
