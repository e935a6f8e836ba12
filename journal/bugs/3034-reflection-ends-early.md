# 3034: a long reflection call ends with OK before its last answers

Status: open

Found by a model testing the fix of [2008](2008-unread-frames-pin-memory.md). It is older than that fix.

**Trigger.** A client sends over 4 KiB of questions on one reflection call.

**How it shows.** 163 of 200 are answered, and the call ends with no error.

**Cause.** A stock service's request fails past 4 KiB, and `tonic-reflection` takes a failed request for its end.

**A fix to try.** End the answer with `invalid` once its request has failed. Nothing has been tried.

**Test.** `reflection_ends_early.py`.
