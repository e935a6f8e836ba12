# 197: a second version is never reported if it first comes before its old slot has closed

Status: fixed

Found by a model testing the fix of bug 141. An unfinished slot was behind the window and still waited for its timer. A packet of a second version came then, and five more after the slot had closed. No `conflict` came.

**Cause.** The ledger takes such a proof only for a block or a closed slot. The checker had already noted the set as seen, so it skipped the repeats.

**Fix.** A set counts as seen only once it has shown nothing new. If its only packet comes in that time, the conflict is still missed, which is part of bug 68.

**Test.** `a_second_version_that_first_comes_before_its_old_slot_has_closed_is_reported_later`. The finder's script failed before the fix, and passes.
