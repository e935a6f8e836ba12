# 2509: a client with two nodes gets nothing over a slow link

Status: fixed

Found by a model testing followers and remote clients.

**How it showed.** Over 400 kbit/s, `keelway follow` left each of two healthy nodes as silent, 41 times in 90 s, and got no event.

**Cause.** Only a whole batch counted as a sign of life. The patience would have doubled, but each connection's first, empty batch reset it.

**Fix.** The patience runs from the last bytes of a batch that is coming in, and a first, empty batch does not reset it. Nor is a node left for a late `Status` while a batch comes in, since that batch is what holds the answer up.

Counting every byte would be wrong: pongs and batches with `log_stalled` would keep a client at a node that can't log. So neither counts.

**Tests.** `a_batch_that_trickles_in_is_no_silence`, and `failover_never_ends_on_slow_link.py`.
