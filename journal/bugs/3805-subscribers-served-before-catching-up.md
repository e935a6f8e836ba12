# 3805: a node that can't catch up in time serves subscribers

Status: open

It is the cost of bug 57's fix. A model that compared the manual with the contract named it.

**Trigger.** A node logs 5/8 of `log-limit` while it is still catching up.

**How it shows.** `served_before_caught_up.py`. With a log of 8 MiB and a peer at 512 kbit/s, a subscriber got about 200 events and a live one 35, while the node lacked blocks of its window. It was not ready, and refused History. With 256 MiB, nobody got any.

**Two promises meet here.** A node that is catching up gives only that answer. It also trims nothing that consumers have had no time to read. Live blocks must be logged, and the log keeps its limit, so past some point one of the two must give way.

**What was tried.** Letting nobody in (fea4f3f9). The script passed. But in `catching_up_trims_own_log.py`, a consumer that had kept up got `too_old`, and lacked 150 of 162 blocks. Removed, since an early subscriber loses nothing.

Giving only the events so far, and only to calls with a cursor or a slot (85d1fd9f). Removed for [bug 4205](4205-waiting-subscriber-loses-blocks.md).

**A fix to try.** The same, but also for a start at the oldest event, with a newcomer's place spared from the fill. That narrows it, but can't end it.
