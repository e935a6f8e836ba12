# 4601: a recheck denies a block whose distant holder has come back

Status: fixed

It came with the fix of bug 3806. Found by a model that checked clients' records.

**How it showed.** A block's only holder was 300 ms of round trip from the upstream, and hung. A caller asked the observer, and gave up. The holder was restarted and ready, and a new caller got `not_found` after 0.6 s.

**Cause.** A lookup remembered whom it had not reached, and its rechecks gave those 0.5 s, which a distant handshake outlasts. The open question of bug 3302 had the same mistake: it took a hang-up for more silence, and rested between tries, so a restarted peer could still count as silent.

**Fix.** Only silence that is seen now shortens a wait. That memory is gone. The open question is renewed at once when its time runs out, and anything else ends it. A recheck still remembers the members that were busy for 40 s, but waits in full for their answers, and passes over only a new "busy".

**What is left.** A paused peer that resumes counts as silent until its answer to the open question arrives. That can take over 0.5 s if it is far away.

**Tests.** `a_recheck_waits_in_full_for_a_member_that_has_come_back`, and `recheck_misses_far_holder.py`. With `hang=16`, the restart meets the open question.

**Cost.** Beside a member whose machine has vanished, a recheck takes 2 s in place of 0.5. That makes it one of the slow rechecks of [bug 3806](3806-a-stale-lookup-denies-a-block.md), whose result also goes to an asker that was already waiting.
