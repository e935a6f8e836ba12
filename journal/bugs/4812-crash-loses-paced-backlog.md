# 4812: a crash seconds after catching up loses the backlog

Status: fixed

Found by a model testing the fix of 4801, which caused it.

**How it showed.** A member with `upload=20Mbit` was killed 2 s after it had caught up, and started again. The lone node behind its `forward-to` lacked 14 of 20 blocks.

**Cause.** A backlog of up to 8,192 data indices was never stored. It lasted 40 ms before 4801, but up to 9 s at the pace of that upload.

**Fix.** A backlog that has lasted 250 ms is stored whatever its size, and its file stays until it is empty.

**Cost.** Such a backlog takes a write and two syncs each second, and a sync at its end. The forwarder waits for those. A crash repeats up to a second of it, and still loses a small backlog that is younger than 250 ms.

**Tests.** `paced_backlog.py how=kill` and `a_crash_loses_neither_a_stored_backlog_nor_what_was_logged_after_it`.
