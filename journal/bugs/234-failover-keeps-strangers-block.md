# 234: a consumer that leaves a misled node keeps the stranger's block

Status: open

**Found by** a model testing the fix of [bug 160](160-strangers-whole-block-gets-no-late.md). It did not come with that fix.

**Trigger.** A node with a wrong schedule delivers a stranger's block, or abandons the slot for a stranger's conflict. Its consumer moves to a node that has always had the true block, and does not return.

**How it shows.** The consumer gets no `late` for the true block. It sees the difference only in the `parent_id` of the next block, and a fetch by that id works.

**Cause.** The other log has one version of the slot, and the cursor says only that the slot has ended. It keeps neither ids nor signers.

**Proposed fix.** Keep a digest of the leaders of the last ended slots in the cursor. Where another node's schedule gives another, announce its blocks of those slots as `late` with `maybe_had`. It was not tried.

**Test.** `failover_keeps_strangers_block.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
