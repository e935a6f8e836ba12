# 108: an outage exits as bad usage

Status: open

Found by a model that followed up leads from reading the code.

**Trigger.** `history` or `fetch` while the node is down, cut off or catching up.

**How it showed.** Exit code 2, which means that a retry won't help.

**Cause, by reading.** It was not traced.

**Proposed fix.** Exit 1 for each error that a retry can mend. Nobody has tried it yet.

**Test.** `outage_exits_as_bad_usage.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
