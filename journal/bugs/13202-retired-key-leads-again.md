# 13202: a retired key leads again once the schedule that replaced it ends

Status: fixed

Found by a model testing the operator's tools.

**How it showed.** A leaked key of a `rotation` was replaced by a schedule file, as the manual says. When that file ended, the leaked key's block was delivered. Neither `status` nor the alert had warned of the end.

**Cause, fix and test.** As for [bug 13201](13201-deleted-schedule-falls-back-on-rotation.md). The slots after the file are now unscheduled, so the usual warnings come two hours ahead.

**Cost.** A schedule can no longer replace the rotation for just a while. Its operator must go on giving schedules.
