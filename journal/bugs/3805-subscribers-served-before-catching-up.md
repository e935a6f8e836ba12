# 3805: a node that can't catch up in time serves subscribers

Status: fixed

It was the cost of bug 57's fix. A model that compared the manual with the contract named it.

**Trigger.** A node logs 5/8 of `log-limit` while it is still catching up.

**How it showed.** With a log of 8 MiB and a peer at 512 kbit/s, a new subscriber got about 200 events and a live one 35, while the node lacked blocks of its window. They stayed on the live stream, with no sign that anything was missing.

**Cause.** One switch let every subscriber in for good, though only some had events to lose. It opened the port for entries too.

**Fix.** At 5/8, the node releases what it has logged so far, and only to calls with a cursor or a slot. Such a call ends there with `catching_up`, unless the node has caught up by then. The count then starts anew.
A live start, a start at the oldest and a client of entries are owed none of those events, so they stay refused.

**What no design can remove.** A node that is catching up is to give only that answer. It is also to let consumers read once 5/8 of the log is unread. Live blocks must be logged, and the log keeps its limit, so a consumer that is owed those events gets them early or never.

| Try | Verdict |
| --- | --- |
| Let nobody in (fea4f3f9) | In `catching_up_trims_own_log.py`, a consumer that had kept up got `too_old`, and lacked 150 of 162 blocks. Removed. |
| Give only events that are a quarter of the log old | Not built. A new range can need a set that is three quarters of the log old, which would be gone by then. |

**Cost.** While a node can't catch up, its subscribers get events only each time it has logged 5/8 of its log, and each time it fetches nothing old for a second. A start at the oldest misses what is trimmed meanwhile.

**Tests.** `served_before_caught_up.py`, and `a_node_that_cannot_catch_up_lets_consumers_read_before_it_trims`. That test and two beside it used a start at the oldest, and now name a slot.
