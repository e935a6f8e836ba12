# 351: with a cursor of 0.2.0, another node gives ranges of a slot that had a `gap`

Status: open

**Found by** a model fixing [350](350-old-gap-comes-again.md), with `upgrade_diff.py old=0_2 seed=2` on real processes.

**Trigger.** A consumer had a `gap` from 0.2.0, and first uses that cursor on another node, which has those blocks.

**How it shows.** The blocks come as ranges and `block`, and not as `late`. So those slots end twice. Nothing is lost, and no block comes twice.

**Why no design can do better.** That cursor does not list its gaps. One consumer has had a gap for slot 5 and another has had no event for it, and their cursors are the same. The first is promised `late`, and the second ranges.

Announcing every such block as `late` with `maybe_had` would be true for both. It was not built: a program of that time does not know `late`, and would lose a block that it gets today. Version 0.2.0 gave the same ranges itself.
A consumer avoids it by resuming once on its own node after the upgrade, and saving that cursor.
