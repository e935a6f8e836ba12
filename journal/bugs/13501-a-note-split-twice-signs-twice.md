# 13501: a note that is split twice lets a key sign a slot again

Status: fixed

Found by a model testing the fix of bug 12501, which caused it. No release had it.

**How it showed.** A key's notes had three runs of slots, and the oldest were deleted. It led after the top run, and then after the middle one. A wiped node then got a deleted slot signed again.

**Cause.** Each split leaves fewer notes above a deleted slot. One leaves at least 321, but a second left 212, and 256 are needed.

**Fix.** Only the top group is split, so no group is split twice. See [the design](../notes-after-a-wrong-tip.md).

**Test.** `a_deleted_note_refuses_its_slot_however_often_the_slots_jump`, for each client.
