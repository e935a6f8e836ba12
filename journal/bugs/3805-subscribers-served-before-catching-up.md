# 3805: a node that can't catch up in time serves subscribers

Status: fixed

It is the cost of bug 57's fix. A model that compared the manual with the contract named it.

**Trigger.** A node logs 5/8 of `log-limit` while it is still catching up.

**How it shows.** `served_before_caught_up.py`. With a log of 8 MiB and a peer at 512 kbit/s, a subscriber got about 200 events and a live one 35, while the node lacked blocks of its window. It was not ready, and refused History. With 256 MiB, nobody got any.

**Two promises meet here.** A node that is catching up gives only that answer. It also trims nothing that consumers have had no time to read. Live blocks must be logged, and the log keeps its limit, so past some point one of the two must give way.

**What was tried.** Letting nobody in (fea4f3f9). The script passed. But in `catching_up_trims_own_log.py`, a consumer that had kept up got `too_old`, and lacked 150 of 162 blocks. Removed, since an early subscriber loses nothing.

Giving only the events so far, and only to calls with a cursor or a slot (85d1fd9f). Removed for [bug 4205](4205-waiting-subscriber-loses-blocks.md).

Ending [the wait for a doomed place](4201-wait-for-a-place-outlasts-the-peers-logs.md) sooner (fab6b06e). That wait lets live blocks take 2/8 of the log, and in a log of 2.7 windows the window takes 3/8 more.
`wait_for_place_outlasts_peers_log.py missed=30` shows that way to the mark, and passed with this. The audit's `sized-log` no longer reached the mark either. Removed for [bug 5003](5003-a-burst-dooms-a-place.md): no pace so far tells what the next 30 s will bring.

**No design ends it.** Live blocks come at a pace that the node can't slow, and a peer can be as slow as it likes. So the log can wrap before the window is in, and the node must then serve early, trim unread events, or pass `log-limit`.
Only the first loses nothing. The events are true, each missing block still comes, and the status and `/ready` say that the node has not caught up.
The same holds for a subscriber that resumes half the log behind, and gets the events from before the start.

**Fix, in 0.8.** The second promise is withdrawn, and [the log trims whoever is reading](../the-log-trims-whoever-is-reading.md). Nobody is let in early. `served_before_caught_up.py` and `a_node_that_cannot_catch_up_serves_nobody_and_trims_what_a_subscriber_has_not_read` test it.
