# 10303: with several seats, a ledger that falls behind never recovers

Status: fixed

Found by a model running [102 machines](../a-machine-for-each-member.md). No release had it.

**How it showed.** A restarted member's ledger took a whole core and delivered under 25 blocks a second. So did that of a member which had lost over half of its cores' time.

**Cause.** Thousands of slots can wait in the backlog, and all count as active. Each new slot, each set and each block walked them all, and the monitor counted all owed slots at each block.

**Fix.** The sums and the index of children cover every slot that has not just changed. New slots are counted without a walk until the limit is near, and the monitor reviews once for each commit. In the next run those ledgers took 0.2 to 0.4 cores and kept up.

**Test.** None for the cost. `Tracked::check_invariants` checks the new sums.
