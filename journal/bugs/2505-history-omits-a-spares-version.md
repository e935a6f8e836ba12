# 2505: a peer's History omits a version that only a spare holds

Status: fixed

Found by a model following the journal's leads.

**How it showed.** Two members held one version of a slot, and the first one's spare held the other. The second member's `History` succeeded with one version, though it could fetch the other by id.

**Cause.** A member asked its spares only about the slots of which it had no block. And a list had room for one id in each slot, at the member and at the caller. So of two spares with different versions, one was left out too.

**Fix.** For a transfer, the member asks its spares about every slot, and lists a slot once for each version. The caller keeps them all.
The wire format is unchanged. Earlier releases keep the last entry of a slot that is named twice, and so does repair, so the member's own version goes last.

A new kind of answer would have needed a new version of the protocol. Listing only the spare's version would hide the member's.

**The same mistake elsewhere.** A fetch that looks for holders asked whether the slot's one id was its own. It now looks among all.
And since a spare now answers for slots that the member holds, its lack of a proof would have erased the member's `parent_root`. It does not.

**Cost.** A spare is asked for each page that its member gives to a transfer, and not only for those with an empty slot. So a silent spare can hold up any of them, for the same 8 s. The caller and the member must both have this fix.

**Tests.** `history_sees_each_spares_version_and_repair_sees_the_members`, `a_full_page_ends_between_two_slots` and `history_omits_spares_version.py`.
