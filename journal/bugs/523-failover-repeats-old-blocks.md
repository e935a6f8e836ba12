# 523: after a long run, a failover names most of the other log as `late`

Status: fixed

Found by a model that ran 0.6.0 on a chain with skipped turns.

**Trigger.** A consumer of `Subscribe` has passed over 96 runs of skipped slots, and then moves to another node.

**How it showed.** It gets `late` with `maybe_had` for each block of that node's log below the runs that it remembers: 556 of 2,080 blocks in the script, and 59,124 in a longer run. No block is lost, and each event says that it may be a repeat.

**Cause.** A cursor is bounded, so it joins its oldest runs of ended slots. Below them it can't tell a slot that it had from one that was skipped.

**A fix that was taken back.** The commit "Give no ancestor of a consumer's chain again after a move (bug 523)" (02a77196) followed the new log's chain down from the blocks that the cursor remembers, and left those ancestors out.
It stopped at forgotten gaps, at conflicts in the new log and at far parents. The script's consumer was told again of no block.
But it could hide a block that the consumer never had, which is [bug 910](910-failover-hides-an-ancestor.md). A repeat costs a look-up, and a hidden block is lost.

**Fix.** An id fixes all of a block's ancestors. So while the cursor still remembers its slots exactly, the subscription follows the log's chain up through them, and checks for each that the cursor wants no block of it.
The cursor keeps the last such block's id, and the slot at which the checks began. Another log follows that id down, and leaves out those blocks. That is just what a cursor of unbounded size would do.
The first fix walked the same chain, but only after the move, when it could no longer check.

The chain is extended after 32 runs or 1,024 slots. It takes the longest branch, so a liar's fork does not lead it off, and stops 32 slots below the newest block, so that the next node has its end.

Digests of the slots that were had, over spans that double with age, were not built. The span in which the new log begins could never match, and it is the largest.

**What still comes again**, with `maybe_had`: the blocks of old forks, those below a block that the new log lacks, those before the consumer's last three breaks, and those that it read from an earlier release.
No bounded cursor can end that, since which forks a consumer has had takes a bit for each.

**Cost.** About 40 characters in a cursor for each chain, and there is usually one. Earlier releases read past that part. Each extension is one poll on the pool that looks up at most 3,072 slots, while that consumer's events wait.
After a move, the new log looks up the chain once, 512 slots in a poll, and keeps a bit for each slot.

**Tests.** `no_block_of_the_consumers_chain_comes_again_wherever_the_new_log_begins`, `a_missed_block_amid_the_consumers_chain_is_the_only_one_that_comes` and `failover_after_long_run.py`. Those of 910 pass unchanged.
