# 523: after a long run, a failover names most of the other log as `late`

Status: fixed

Found by a model that ran 0.6.0 on a chain with skipped turns.

**Trigger.** A consumer of `Subscribe` has passed over 96 runs of skipped slots, and then moves to another node.

**How it showed.** It gets `late` with `maybe_had` for each block of that node's log below the runs that it remembers: 556 of 2,080 blocks in the script, and 59,124 in a longer run. No block is lost, and each event says that it may be a repeat.

**Cause.** A cursor is bounded, so it joins its oldest runs of ended slots. Below them it can't tell a slot that it had from one that was skipped.

**Fix.** Before a subscription reads a new log, it follows that log's chain down from the blocks that the cursor remembers, and gives none of those ancestors again (`crates/stream/src/ancestors.rs`). The script's consumer is now told again of none.

The first idea was that a consumer has had every ancestor of its newest block. That is wrong in three ways, and each would have hidden a block that it lacks:

| Case | Rule |
| --- | --- |
| An ancestor ended in a gap that the cursor has forgotten too, or had another leader | The cursor has one more number: the slot below which it has forgotten anything but plain holes. The search ends there. A cursor without it, as from 0.6.0, is in doubt everywhere. |
| The consumer had another version of a block, with another parent | A chain counts only after 32 blocks that the cursor remembers. It ends at a block with a conflict or with a parent over 32 slots below it. |
| A long fork lies in the forgotten holes | A chain can begin only among the remembered slots. |

Below such a break, blocks still come with `maybe_had`, since the doubt is then real. A digest of the forgotten slots was the other way. It can't be compared with a log that has trimmed some of them.

**Tests.** `failover_after_long_run.py`, and those of `crates/stream/tests/subscription/ancestors.rs`.

**Cost.** Such a subscription reads the log's indexes twice. It is sent empty batches meanwhile.
