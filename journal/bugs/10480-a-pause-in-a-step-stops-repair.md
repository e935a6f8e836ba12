# 10480: a pause during a step of repair stops repair for twice as long

Status: fixed

Found by a model that read the code. It has not been seen in a run.

**Trigger.** The process is paused, or gets no CPU, while `Repairer::step` runs. With 16 seats and a backlog, that is up to a third of the time. With one seat a step is short, so it is rare.

**How it shows.** After a pause of 30 s, the node starts no poll for a further 60 s. It still reads answers. Missed blocks come that much later, and a starting node is ready that much later.

**Cause.** `net/driver.rs` rests after each step for twice the step's time by the clock, so that answers are not starved. Nothing limits that rest.

**The fix.** The rest lasts at most 500 ms. No release had the bug.

**Test.** None, since the pause must fall inside a step.
