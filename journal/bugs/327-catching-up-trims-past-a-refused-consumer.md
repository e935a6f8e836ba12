# 327: catching up trims what a refused consumer had left unread

Status: fixed

**Found by** a model checking a record of clients' requests. It also came by itself in two runs at full load.

**How it showed.** A consumer was half a log behind when its node restarted. It called all the while, got only `catching_up`, and then `too_old`.

**Cause.** The node took its consumers to have read all that it had offered them. The fixes of bugs 324 and 325 still did.

**Fix.** When the node refuses a cursor of its own log, it looks up that cursor's place, and counts the unread part of the log from there. So old slots wait too, and consumers are let in at the same 5/8.
Letting only that consumer in was not chosen: the fill would still run ahead of it, with no pause.

**Test.** `a_consumer_that_is_half_the_log_behind_reads_its_old_events_and_nobody_gets_more`, under its earlier name, failed without the fix.

**Cost.** A refusal reads two checkpoints and two indexes, for one caller at a time. One consumer that is far behind lets all others in early. A cursor of another log, or a start from a slot, is not looked up.

**Withdrawn in 0.8.** The node no longer keeps anything for a subscriber, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). The code and tests that did so are gone.
