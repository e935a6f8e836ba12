# 3302: one hung member breaks the History of its cluster's observers

Status: fixed

It came with the fix of bug 2403. A model that tested that fix found it.

**How it showed.** One of four members was paused, and a range had four blocks that nobody held. A member gave 10 blocks and 4 gaps. Observers gave 6 and 2, and then said that they were cut off.

**Cause.** Each lookup in vain waited 7 s for the hung member, and its outcome was kept for only 1 s. The asker's next request waited longer than that behind its other searches, so the lookup began anew until the search gave up.

**Fix.** An outcome is kept until it has been given, for up to 15 s after the last request.
The upstream also keeps a question open at a member that has stayed silent. Until that is answered, other lookups still ask that member, but wait only 0.5 s. After about a minute they wait in full again. The observer's History now takes 9 s, and a member's 22.

**Option not taken.** The tester proposed to count "ask again" as contact with the cluster. That alone changes only the error's words.

**Tests.** `lookups_do_not_wait_anew_for_a_member_that_is_still_silent`, and `dead_member_stalls_observers_history.py`. No test shows the longer keeping by itself.

**Cost.** One open call for each silent member. If a search is dropped just before its lookup ends, the next one for that block can get an outcome that is up to 15 s old. That was bug 3806.
