# 3047: the node mistakes which subscriber has resumed

Status: fixed

Found by a model testing the fix of [3041](3041-resumed-call-takes-anothers-place.md).

**Trigger.** A subscriber resumes from an older cursor than its last, or where another once resumed. Then the node restarts with a full log. Another subscriber got `too_old` within the promised 30 s, or the missed blocks waited 30 s for nobody.

**Cause.** Consumers had no names, so a resume was matched to a place by its position. 3041 has two rules for that, which each err in other cases.

**Fix.** Each subscription gets a random name, which its cursors and the file `consumers` carry. A resume takes over only the place with its name. If there is none at or after its cursor, it gets a new name, since it may have a copy of another's cursor.
Where over 64 places make two merge, the one that stays loses its name. The name is a new part at the cursor's end, which older releases read past.

**Cost.** A cursor is up to 19 characters longer, and two subscribers get different cursors for one event. A place that an older release stored has no name, so the first start after an upgrade can wait 30 s for it.

**What the node can't know.** A second program that resumes from a copy of an absent consumer's cursor is taken for that consumer.

**Tests.** `saved_cursor_erases_place.py`, `two_returned_subscribers.py`, and those in `crates/api/src/places.rs`.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
