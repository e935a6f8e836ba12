# 138: `keelway slot` calls a gap open

Status: open

Found by a model testing the operator's tools.

**Trigger.** A set of a slot comes after its `gap`.

**How it showed.** `slot` says "still open" for good.

**Cause, by reading.** The slot's own records make a summary with no ending, which wins over the stored gap (stream/src/archive/summary.rs).

**Proposed fix.** Note the gap in that summary. Nobody has tried it yet.

**Test.** `slot_calls_gap_open.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
