# 161: under a wrong schedule, the key that it names can void an honest block

Status: fixed

**Found by** reading, while mending the fix of [bug 12](012-changed-leader-accused.md). It came with that fix.

**Trigger.** A node is restarted with a wrong schedule. The key that this names for a slot in the window lies, and signs a fragment for that slot.

**How it shows.** The honest block is abandoned as `diverged`, and this node does not serve it again under the right schedule.

**Cause.** At that moment the node sees just what it sees after a true correction, and the void is final for every reader of the log.

**Fix.** Nothing is void any more. A `NewLeader` record only begins another version of the slot, and the archive serves the version that the present leader signed. See [whose sets](../whose-sets.md#one-rule-for-a-changed-leader).

**Tests.** `the_key_that_a_wrong_schedule_names_voids_no_block`, in the window and after it. It failed with the fix taken out. `schedule_slips.py how=liar` passes on real processes.

**Cost.** A look-up in a slot with two versions reads one set, or the slot's records if the version in memory is not the leader's.
