# 160: a stranger's whole block is not replaced unless the true leader's fragments come

Status: fixed

**Found by** reading, while mending the fix of [bug 12](012-changed-leader-accused.md). 0.5.0 has it too, and also serves the stranger's block.

**Trigger.** A wrong schedule let another key sign a whole block. The operator corrects it, but the slot has closed by then, or no fragment of the true block reaches the node afterwards.

**How it shows.** A consumer that had the stranger's block gets neither `abandoned` nor `late`. The node no longer serves those bytes.

**Cause.** A slot is voided only once its present leader has signed something for it, and repair asks for nothing of a slot that is complete.

**Fix.** A doubted slot counts as lacking, so repair fetches the true block whole. A closed slot is doubted once any reader finds that another key signed it. The comparison with peers that follows each start reads every slot that they hold differently.
The consumer gets the true block as `late` with `maybe_had`.

It gets no `abandoned`. The contract gives a slot one ending, and the node can't tell a correction from a slip, so that event would also tell consumers to discard honest blocks. If the true leader made no block, the stranger's stays a fork that nothing descends from.

**Wrong tries.** On real nodes, 47 such slots showed three faults of the first try. The comparison passed over slots with a conflict. It gave up a page at the first slot that gave no proof, so it found one or two slots a second.
And one block came twice, because a reader's refusal was dated by the log's end and not by what it had read.

**Tests.** `a_strangers_whole_block_gives_way_to_the_one_that_a_peer_holds` failed with the fix taken out. It covers a slot in the window, a closed one, and a closed one with a conflict.
`schedule_slips.py how=silent` asked for the second ending, so it was replaced by a run of three real nodes that asks for one ending and the true block, in the window and after it. Both cases failed before, and pass.

**Cost.** The true block takes room in the log beside the stranger's.
