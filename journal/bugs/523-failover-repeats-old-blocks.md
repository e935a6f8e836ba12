# 523: after a long run, a failover names most of the other log as `late`

Status: open

Found by a model that ran 0.6.0 on a chain with skipped turns.

**Trigger.** A consumer of `Subscribe` has passed over 96 runs of skipped slots, and then moves to another node.

**How it showed.** It gets `late` with `maybe_had` for each block of that node's log below the runs that it remembers: 556 of 2,080 blocks in the script, and 59,124 in a longer run. No block is lost, and each event says that it may be a repeat.

**Cause.** A cursor is bounded, so it joins its oldest runs of ended slots. Below them it can't tell a slot that it had from one that was skipped.

**Proposed fix.** The consumer has had every ancestor of its newest block, so only the other blocks are in doubt. The stream reads the log forwards, and can't tell which those are. It needs an index of the log's blocks by parent.
A larger cursor would only move the limit. `Follow` has no cursor, and does not have this bug.

**Test.** `failover_after_long_run.py`. CI runs it and expects it to fail.
