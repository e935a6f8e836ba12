# 234: a consumer that leaves a misled node keeps the stranger's block

Status: fixed

**Found by** a model testing the fix of [bug 160](160-strangers-whole-block-gets-no-late.md). It did not come with that fix.

**Trigger.** A node with a wrong schedule delivers a stranger's block, or abandons the slot for a stranger's conflict. Its consumer moves to a node that has always had the true block.

**How it showed.** The consumer got no `late` for the true block. It saw the difference only in the `parent_id` of the next block.

**Cause.** The other log has one version of the slot, and the cursor said only that the slot had ended.

**Fix.** The cursor keeps a digest of the schedule over four spans of slots, which cover the last 65,536 or more. Each subscription compares them with its node's schedule.
Where one differs, the cursor forgets how the slots up to that span's end ended, as it does for old slots, and forgets how far it had read other logs. The new log's blocks of those slots then come as `late` with `maybe_had`.

| Option | Why not |
| --- | --- |
| A tag for each slot's leader | It names the very slot, but 150 bytes cover only one window. |
| One digest for all slots | A node that has deleted an old epoch could check nothing. |
| Look each doubted slot up, as for refused slots | A skipped slot would stay in doubt for ever, and joined runs would repeat their `late` at each subscription. |

**Not covered.** A span is passed over by a node that lacks one of its leaders. A cursor that 0.5.0 wrote last has no digests. A fill that had a stranger's block only from a misled peer's History takes the true one's `late` for that block's.

**Tests.** `a_consumer_that_leaves_a_misled_node_is_told_of_the_true_block_by_any_other` covers a block, a conflict, and a return to a log that was left. `only_another_leader_casts_doubt_and_only_up_to_its_span` covers the spans.
`failover_keeps_strangers_block.py` passes on real processes.

**Cost.** Up to 70 characters in each cursor, and up to 260,000 short hashes for each subscription. After a move between nodes whose schedules differ, blocks that the consumer has are announced too.
