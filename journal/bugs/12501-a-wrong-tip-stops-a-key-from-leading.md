# 12501: a clock that jumps and comes back stops a key from leading

Status: fixed

Found by a model that tried faults from public reports.

**How it showed.** One member's clock was an hour ahead for 3 s, and its validator then led nothing. After 270 turns at the wrong time, not even a restart or a wipe helped.

**Cause.** Three marks only rose: the clients' last turn, the node's "all below are begun", and the note's "256 files are higher".

**Fix.** The clients list their last 1,024 turns, and ask from the tip again after one wait in vain. The node keeps old begun slots as runs, and the note is split into groups where its slots jump. See [the design](../notes-after-a-wrong-tip.md).

**Cost.** The first turn after a jump back can be missed for a second. An earlier release takes the new `begun-slots` for damaged once it has runs, and so leaves the slots of its first window. Notes and files that an earlier release has already pruned under a wrong tip stay as they are, since nobody knows what they held.

**Tests.** `slots_that_were_begun_under_a_wrong_tip_leave_the_present_ones_free`, and for each client `leads_again_after_a_wrong_tip`, `a_deleted_note_refuses_its_slot_however_often_the_slots_jump` and `the_notes_of_a_wrong_tip_refuse_only_their_own_slots`.
