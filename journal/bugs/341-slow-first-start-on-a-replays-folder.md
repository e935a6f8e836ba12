# 341: the first start on a long replay's folder takes seconds

Status: fixed

Found by a model that ran the fault scripts of load on 0.5.0 and on the newest build, on the same cores. Two fixes since 0.5.0 caused it.

**How it showed.** A replay had logged 20,000 slots. The node was ready on that folder after 3.4 to 4.0 s, where 0.5.0 took 0.4. Later starts were as fast as before.

**Cause.** A replay closes no slot, and the first tick closes all but a window's length of them. Two steps now came before that tick.

- The start read and verified a set of each slot, to find those that another key had signed ([bug 12](012-changed-leader-accused.md)).
- It queued each slot for the events that the last run might owe. Each turn of that queue looks at all that wait.

**Fix.** The start verifies no slot that its first tick closes. Readers check those, as they do every closed slot. It queues only slots that can still have an event.

**What is left.** With `tip = "host"` and no tip yet, the first tick closes nothing, so every slot is still verified. That takes about 70 µs for each, and a disk read.

**Test.** `a_start_on_a_replays_log_neither_reads_nor_queues_each_of_its_blocks` fails without either half. `quadratic_restart.py` takes 0.4 s again.
