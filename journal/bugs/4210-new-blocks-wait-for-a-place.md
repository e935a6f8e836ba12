# 4210: a ready node repairs no new block for 30 s

Status: fixed

Found by a model checking a record of clients' requests.

**Trigger.** A subscriber left off near the oldest part of a full log. The node restarts, and new blocks reach it only by repair.

**How it showed.** A follower waited until 30 s after the start, while the node said that it was ready.

**Causes.** Only a slot whose packets came unasked counted as live, so all others waited for the place. Live blocks also used up the 1/64 of the log that may be fetched without a wait.

**Fix.** A slot that began after the start never waits, and what live blocks add is left out of the 1/64. A stale tip or peer must not make an outage look new.
So such a slot is past where the chain seemed to be at the first answer, and also within the run's length of where it is now.

**Cost.** Repaired new blocks trim a place as relayed ones do.

**Tests.** `ready_node_stops_repair.py` and `a_slot_that_began_after_the_start_waits_for_no_consumers_place`.
