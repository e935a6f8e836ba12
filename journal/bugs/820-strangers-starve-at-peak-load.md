# 820: at peak load a member read no packet without a ticket

Status: fixed

Found in the counts of a benchmark, before any release had it.

**Trigger.** Ticketed packets come fast enough to fill every batch, as at peak load.

**How it showed.** With no flood, and half of its cores idle, a member dropped 161,000 of the 250,000 packets that had no ticket. The rest were what the open queue holds. Those of feeds or of members on 0.6.0 would have been lost too.

**Cause.** Helpers are called by how long the packets that were read have waited. The open queue was read only if the batch had room left, so its wait was never seen.

**Fix.** Each read makes at least one call on the open queue, unless its ration is used up. The same load then lost no packet, also with 30% of the senders giving no ticket.

**Test.** `a_batch_that_ticketed_packets_fill_still_shows_how_long_strangers_wait`.
