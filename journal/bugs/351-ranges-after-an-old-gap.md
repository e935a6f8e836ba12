# 351: with a cursor of 0.2.0, another node gives ranges of a slot that had a `gap`

Status: fixed

**Found by** a model fixing [350](350-old-gap-comes-again.md), with `upgrade_diff.py old=0_2 seed=2` on real processes.

**Trigger.** A consumer had a `gap` from 0.2.0, and first uses that cursor on another node, which has those blocks.

**How it shows.** The blocks come as ranges and `block`, and not as `late`. So those slots end twice. Nothing is lost, and no block comes twice.

**Cause.** That cursor does not list its gaps. One consumer has had a gap for slot 5 and another has had no event for it, and their cursors are the same. The first is promised `late`, and the second ranges.

**A wrong conclusion.** That was taken as proof that no design can serve both. But the second is promised ranges only as long as no event has named the slot.

**Fix.** The new log names such a slot in a `gap` with `maybe_had`, and then gives `late`. For the first consumer the gap is a repeat, and says that it may be. For the second it is the slot's one ending.
The `late` has no `maybe_had`, since the cursor does show that the block never came. So a fill gives it as ranges.

A bare `late` with `maybe_had` was not built. A program of that time skips `late`, so the second consumer would have a silent hole.

**Cost.** Such a program gets a `gap` where it got ranges, for the holes below its newest block when it left 0.2.0. It must fetch those blocks, as it must on its own node.

**Tests.** `a_cursor_of_version_0_2_0_gets_late_for_its_gap_on_another_log`, and `ranges_after_old_gap.py` with a real node of 0.2.0.
