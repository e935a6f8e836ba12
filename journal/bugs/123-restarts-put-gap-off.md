# 123: each restart puts an owed ending off
Status: fixed

**Found by** a model testing the core.

**How it showed.** A node restarted more often than once a window. A missed slot and an unfinished one never ended for its consumer.

**Cause.** The slots' timers were only in memory, and began anew at each start.

**Fix.** A `Timer` record says how long an open or owed slot has waited, and a start goes on from there. Most slots end within a second and get none. Later the steps double, up to an eighth of the window, and a clean stop logs the rest.
Each run leaves a timer at least 2 s, so that a peer can begin to deliver the slot first. A timer that a corrected clock starts anew is logged as stopped, so it does not come back at the next start.

| Option | Verdict |
| --- | --- |
| Use the times of the slot's records | Downtime and time without peers would count, so an ordinary outage would end in a `gap`. A wrong clock would too. |
| Log one clock, and start the timers again while reading the log | A start reads records from before its checkpoint, and would start that checkpoint's debts too early. |
| Log each timer every second | A slot that waits would cost 60 commits. |
| Log each timer at growing steps | Chosen. It costs about a dozen. |

**Tests.** `restarts_put_no_ending_off`, which I saw fail without the fix, and `a_timer_that_ran_before_its_slots_time_is_not_carried_over`.
The simulator's check that no slot expires early counted only the present run. It now adds up the runs that wrote the log.

**Script.** `restarts_put_gap_off.py` passes.

**Cost.** The log has a new kind of record. A crash sets a timer back by up to half of what it gained in that run, and 7.5 s at most. Only 256 timers are carried at a time, the lowest owed slots first.
