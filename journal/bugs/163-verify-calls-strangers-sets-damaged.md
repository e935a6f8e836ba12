# 163: `log verify` calls a former leader's sets damaged

Status: fixed

**Found by** a model testing the fix of [bug 12](012-changed-leader-accused.md).

**How it showed.** After a leader was corrected, `log verify` called the void sets damaged, exited 1 and advised `log reset`, in 3 of 3 runs. The node no longer uses those sets, so no reset is needed.

**Cause, by reading.** `archive/audit.rs` holds every set against the present leader, and knows nothing of `diverged`.

**Fix.** A set or proof whose checksum holds, and that another key signed, is counted apart and is no fault. A set that the leader signed and whose bytes do not give its root is still one.
If no set fits the schedule, the command still exits 1, and asks for the right schedule in place of a reset.

**Tests.** `an_audit_goes_down_to_the_signatures` asked for 41 faults under another key, which was this bug. It now asks for 41 such sets and no fault. On a real node after a correction, the command exited 1 before and exits 0 now.
