# 3111: a clean stop during a stall drops whole sets that came as data alone

Status: fixed

Found by a model testing the log.

**How it showed.** With `memory-limit` at 192MiB, the disk hung while nine blocks came without parity, and SIGTERM came before it was back. The node dropped about 1,685 sets that had all their data, and lost four blocks. It also lost sets that `SubmitFragments` had taken.

**Cause.** The fix of [bug 2702](2702-stop-in-a-stall.md) ran the recoveries that waited for room, but not the searches for shapes, which wait for the same room.

**Fix.** A stop has two steps. First the owner reports every set, and the sequencer takes those reports and answers with parity hints. Then the owner runs the searches, and drops what is left. A set that has not gone quiet yet gets its search too.

**Tests.** `a_clean_stop_during_a_stall_finds_the_shapes_of_sets_that_came_as_data_alone`, and `stop_in_stall_data_alone.py`.

**Cost.** A withheld tail looks like a whole set, so a liar could make a stop search for minutes. Failed tries therefore end after 4 million leaves, which is a thousand searches of the worst shape. The slots that have failed least go first, and a try that succeeds is free.
