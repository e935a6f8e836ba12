# 162: a consumer that reads under a wrong schedule gets no `late` once it is corrected

Status: fixed

**Found by** a model testing the fix of [bug 12](012-changed-leader-accused.md), with which it came.

**How it showed.** A consumer without a fill read ten honest blocks from the log while the schedule was wrong. It got `diverged` for each, and no `late` after the correction. History and a fill gave them.

**Cause.** The subscription makes that `abandoned` as it reads, and its cursor moves past the slot. The log has had the block all along, so it logs no `late`.

**Fix.** The cursor keeps the slots that it was refused. At the log's end, each subscription looks them up once under each schedule, and gives the `late` and the proofs that this admits.
Refused proofs were lost in the same way, which nobody had noticed.

**A wrong try.** With one list of refused slots, a consumer that skipped a stranger's `late` would have been told again of the block that it had. The cursor keeps ranges, `late` events and proofs apart.

**Tests.** `what_a_consumer_is_refused_under_a_wrong_schedule_comes_once_that_is_corrected` failed with the fix taken out. On real processes, ten refused blocks gave no `late` before, and each gives one now.

**Cost.** A cursor with refused slots costs a look-up for each of them when it resumes, until the log has trimmed them.
