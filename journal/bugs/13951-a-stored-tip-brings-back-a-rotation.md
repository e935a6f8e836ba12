# 13951: a stored tip brings back a rotation that has ended

Status: fixed

A model found it by reading, after `a_rotation_neither_follows_a_schedule_nor_fills_the_place_of_a_deleted_one` had failed once on a busy machine. That test's rig set an old tip for a moment, which it no longer does. The fix of bug 13502 caused it.

**Trigger.** A node whose host sets the tip is down while the chain moves into the next schedule file. The file that ended the rotation is deleted, and the node starts.

**How it showed.** The node took the retired key for the leader of the deleted file's slots, and no longer served their logged blocks.

**Cause.** If all other leaders are still to come, the node takes the noted end for a mistake that has been corrected. It judged that by the tip of its last run.

**Fix.** Only the clock, or a tip that the host has set in this run, can show such a mistake.

**Test.** `a_stored_tip_does_not_bring_back_a_rotation_whose_successors_file_is_deleted`.
