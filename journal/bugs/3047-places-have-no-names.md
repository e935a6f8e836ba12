# 3047: the node mistakes which subscriber has resumed

Status: open

Found by a model testing the fix of [3041](3041-resumed-call-takes-anothers-place.md).

**Trigger.** A subscriber resumes from an older cursor than its last, or where another once resumed. Then the node restarts with a full log. Another subscriber gets `too_old` within the promised 30 s, or the missed blocks wait 30 s for nobody.

**Cause.** Consumers have no names, so a resume is matched to a place by its position. The lost place is older than that fix. The needless wait came with it, and stays because the other choice loses events.

**What was tried.** 3041 has two rules, which each err in other cases.

**A fix to try.** A name for the subscription in its cursor.

**Test.** `saved_cursor_erases_place.py` and `two_returned_subscribers.py`.
