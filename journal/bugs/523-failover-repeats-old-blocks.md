# 523: after a long run, a failover names most of the other log as `late`

Status: open

Found by a model that ran 0.6.0 on a chain with skipped turns.

**Trigger.** A consumer of `Subscribe` has passed over 96 runs of skipped slots, and then moves to another node.

**How it showed.** It gets `late` with `maybe_had` for each block of that node's log below the runs that it remembers: 556 of 2,080 blocks in the script, and 59,124 in a longer run. No block is lost, and each event says that it may be a repeat.

**Cause.** A cursor is bounded, so it joins its oldest runs of ended slots. Below them it can't tell a slot that it had from one that was skipped.

**A fix that was taken back.** The commit "Give no ancestor of a consumer's chain again after a move (bug 523)" (02a77196) followed the new log's chain down from the blocks that the cursor remembers, and left those ancestors out.
It stopped at forgotten gaps, at conflicts in the new log and at far parents. The script's consumer was told again of no block.
But it could hide a block that the consumer never had, which is [bug 910](910-failover-hides-an-ancestor.md). A repeat costs a look-up, and a hidden block is lost.

**Proposed fix.** Compare, and infer nothing. The cursor would keep digests of the slots that it has had, over spans that double in length with age. A span is left out only if the new log's blocks give the same digest.
A span that the log has partly trimmed, or in which it has one more fork, would still come again. A larger cursor would only move the limit. `Follow` has no cursor, and does not have this bug.

**Test.** `failover_after_long_run.py`. CI runs it and expects it to fail.
