# 163: `log verify` calls a former leader's sets damaged

Status: open

**Found by** a model testing the fix of [bug 12](012-changed-leader-accused.md).

**How it showed.** After a leader was corrected, `log verify` called the void sets damaged, exited 1 and advised `log reset`, in 3 of 3 runs. The node no longer uses those sets, so no reset is needed.

**Cause, by reading.** `archive/audit.rs` holds every set against the present leader, and knows nothing of `diverged`.

**Proposed fix.** Count such sets apart from damage. Nobody has tried it yet.
