# 162: a consumer that reads under a wrong schedule gets no `late` once it is corrected

Status: open

**Found by** a model testing the fix of [bug 12](012-changed-leader-accused.md), with which it came.

**How it showed.** A consumer without a fill read ten honest blocks from the log while the schedule was wrong. It got `diverged` for each, and no `late` after the correction. History and a fill gave them.

**Cause.** The subscription makes that `abandoned` as it reads, and its cursor moves past the slot. The log has had the block all along, so it logs no `late`.

**Proposed fix.** Have the cursor keep refused slots, and check them again under each new schedule. Nobody has tried it yet.
