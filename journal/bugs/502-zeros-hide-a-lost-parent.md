# 502: a parent's id of zeros hides a lost parent

Status: fixed

**Found by** a model testing 0.6.0 on real processes.

**How it showed.** A block in mid-chain named its parent by zeros, and no node got that parent. History called the parent's slot skipped, and `status` showed no missing ancestor.

**Cause.** A chain's first block names its parent by zeros, and any leader can do the same. Only the sequencer also asked whether the block was the oldest that it knew.

**Fix.** Every reader now asks that. In a later block, zeros name the parent's slot, and any version of it.

| Reader | What shows it that a block is not the first |
| --- | --- |
| History, for near and far links | It has read an older block, or the log or a peer lists one, has trimmed one, or does not answer |
| The log's list of far links | It lists every link, and History judges |
| `status` | The log has an older block |
| A cursor, which must end the parent if the log changes | A lower slot has ended for it, other than in a gap or an expiry |
| A fill | It always reports the parent's slot. The slots under a first block have ended in a gap already, or lie below the consumer's start |

| Other option | Why not |
| --- | --- |
| Zeros are an id like any other | Each chain would begin with a missing ancestor, which was [bug 372](372-false-missing-ancestor-under-first-block.md) |
| History goes by the blocks of its own range | A range that starts at the lost parent has no older block |

**A slip on the way.** The first version named the parent's slot again though it had just ended in a gap. `a_leaders_trickled_versions_do_not_hold_up_history` caught that.

**Tests.** These failed without the fix: `zeros_mean_no_parent_only_in_the_oldest_block_that_any_source_has`, `a_far_parent_that_a_peers_block_names_by_zeros_is_a_gap`, `history_names_a_far_parent_that_is_named_by_zeros`,
`a_parent_that_is_named_by_zeros_in_mid_chain_is_missing_until_it_comes`, `a_parent_that_is_named_by_zeros_in_mid_chain_is_owed_after_a_wipe` and `the_node_is_told_of_a_filled_blocks_parent_that_is_named_by_zeros`.

**Cost.** A call that reaches under a chain's first block makes one more request to each followed peer. A peer that lies or fails there turns the slots under that block into a gap.
Far links by zeros that 0.6.0 has left out of its checkpoints stay unlisted.
