# 160: a stranger's whole block is not replaced unless the true leader's fragments come

Status: open

**Found by** reading, while mending the fix of [bug 12](012-changed-leader-accused.md). 0.5.0 has it too, and also serves the stranger's block.

**Trigger.** A wrong schedule let another key sign a whole block. The operator corrects it, but the slot has closed by then, or no fragment of the true block reaches the node afterwards.

**How it shows.** A consumer that had the stranger's block gets neither `abandoned` nor `late`. The node no longer serves those bytes.

**Cause.** A slot is voided only once its present leader has signed something for it, and repair asks for nothing of a slot that is complete.

**Proposed fix.** Have repair treat a doubted slot as unseen, in `Sequencer::lacking`, `Sequencer::status` and the archive's holdings. A closed slot needs more, since no start reads it. Nobody has tried it yet.

**Test.** `schedule_slips.py how=silent`, in testing/known-issues/scripts, shows the missing `abandoned`. CI runs it and expects it to fail.
