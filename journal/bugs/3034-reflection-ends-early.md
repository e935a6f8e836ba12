# 3034: a long reflection call ends with OK before its last answers

Status: fixed

Found by a model testing the fix of [2008](2008-unread-frames-pin-memory.md). It is older than that fix.

**Trigger.** A client sends over 4 KiB of questions on one reflection call.

**How it shows.** 163 of 200 are answered, and the call ends with no error.

**Cause.** A stock service's request fails past 4 KiB, and `tonic-reflection` takes a failed request for its end.

**Fix.** A stock service's answer ends with `invalid`, and names the limit, once its request has failed.

**A wrong try.** The first form (7778d21d) also took the place of the entries' stream, which then gave nothing. The scripts of bugs 2215, 2501 and 2511 showed that.

**Test.** `reflection_ends_early.py`.
