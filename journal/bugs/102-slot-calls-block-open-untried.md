# 102: `keelway slot` answers wrongly

Status: open

Found by a model testing the operator's tools.

**Trigger.** `slots/` or `log/` was deleted, the log is tiny, or a read of `slots/` fails.

**How it showed.** `slot` calls delivered blocks open, tells of another chain's, or has no summaries.

**Cause, by reading.** A summary with no ending prints as open, `recall` does not check the chain, and one read error ends the summaries for the run (stream/src/archive/summary_store.rs).

**Proposed fix.** Show a closed slot with no ending as `forgotten`, tie the summaries to their chain, and try a failed read again. Nobody has tried it yet.

**Test.** `slot_calls_block_open.py`, `slot_says_open_after_trim.py`, `slot_tells_of_other_chain.py`, `summaries_stop_on_read_error.py`, in testing/known-issues/scripts. CI runs them and expects them to fail.
