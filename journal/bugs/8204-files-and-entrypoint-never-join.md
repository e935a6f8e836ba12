# 8204: schedule files with an entrypoint never join, and `doctor` passes that

Status: fixed

Found by a model testing 0.7.0.

**Cause.** Membership goes by stake, and the manual said that files give stakes. They do not.

**Fix.** `doctor` fails that config and says what to set, and the manual is corrected.

**Test.** `doctor_fails_a_member_that_would_join_with_only_schedule_files`.
