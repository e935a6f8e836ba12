# 161: under a wrong schedule, the key that it names can void an honest block

Status: open

**Found by** reading, while mending the fix of [bug 12](012-changed-leader-accused.md). It came with that fix.

**Trigger.** A node is restarted with a wrong schedule. The key that this names for a slot in the window lies, and signs a fragment for that slot.

**How it shows.** The honest block is abandoned as `diverged`, and this node does not serve it again under the right schedule.

**Cause.** At that moment the node sees just what it sees after a true correction, and the void is final for every reader of the log.

**Proposed fix.** Keep each signer's sets of a slot apart in the indexes, and serve those of the present leader. Nobody has tried it yet.

**Test.** `schedule_slips.py how=liar`, in testing/known-issues/scripts. CI runs it and expects it to fail.
