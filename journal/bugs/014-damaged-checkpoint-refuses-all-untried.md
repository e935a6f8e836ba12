# 14: one damaged checkpoint refuses every cursor

Status: open

Found by a model testing the log.

**Trigger.** A bit flips in an old checkpoint.

**How it showed.** Every cursor gets `damaged_log`, and old blocks in sound segments are refused.

**Cause, by reading.** The search over checkpoints gives up at the first that it can't read (stream/src/walk.rs), and subscriptions and fetches all need the oldest. A segment's extent is stored only in the next one's first head (log/src/folder.rs).

**Proposed fix.** Probe a neighbour, take the next readable checkpoint as the oldest, and scan for a segment's end when the next head is bad. Nobody has tried it yet.

**Test.** `damaged_checkpoint_refuses_all.py`, `damaged_checkpoint_refuses_all.py what=head`, in testing/known-issues/scripts. CI runs them and expects them to fail.
