# 12101: a slow write hides a schedule's correction

Status: fixed

Found by a model testing the packet path.

**Trigger.** While one write to the log is slow, the schedule names a wrong key for a slot, that key's block comes, and the schedule is corrected. Or the tip jumps far ahead during the write, and the slot is corrected there.

**How it showed.** Consumers and `fetch` got the wrong key's block, and the true block was reported as an `equivocation`. After the jump, the true block never came.

**Cause.** The ledger found changes of leader by comparing the schedule that it had last seen with the present one, and only as far as its last window reached. It never saw the wrong one.

**Fix.** [Each report carries its key](../keys-travel-with-sets.md), and the ledger compares that with the slot's leader.

**Tests.** `a_ledger_that_never_saw_the_wrong_schedule_logs_nothing_of_its_key` and `a_correction_far_beyond_the_ledgers_last_window_costs_no_block`.

**Cost.** 32 bytes for each set in memory, and a comparison of keys for each report.
