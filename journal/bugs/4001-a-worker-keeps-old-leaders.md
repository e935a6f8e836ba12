# 4001: a worker that only checks signatures keeps old leaders

Status: fixed

Found by CI, where [bug 2005](2005-old-leader-after-a-correction.md)'s script failed once. It then failed in 3 of 200 runs.

**How it showed.** Half a second after `SetEpoch` had corrected a leader, the node took 31 fragments of the wrong key and forwarded them. The same worker would have refused the true leader's as forged.

**Cause.** Each worker had a copy of the schedule, which its thread renewed before a batch of packets, but not before the checks that were put off. A helper may do nothing else for hours.
It could also show its old copy to the owner, which took that for the newest. Its window was as old, and from that it told the owner the length of a slot.

**Fix.** One call gives the owner and all workers their leaders. A worker reads them at each step and each round of checks, so no caller can forget to.
If they change during its batch, it files a checked fragment only once the owner has confirmed its leader. The first try at that was [bug 4002](4002-correction-forgets-true-fragments.md).

**Tests.** `a_worker_that_slept_through_the_correction_checks_under_the_new_leader`, `a_batch_that_a_correction_overtakes_leaves_only_the_new_leaders_set_open`, and `old_leader_after_correction.py forged=10000`, which failed 5 of 30 runs before.

**Cost.** Two short locks for each round of checks.

**A wrong guess.** We first took it for a race in the script. CI had printed only its name, so it now prints the end of a failed script's output.
The simulator missed the bug because it renewed every worker's copy at each step.
