# 4502: an observer follows no failover while the failed primary still answers

Status: fixed

Found by a model testing observers and clients.

**How it showed.** A primary was cut off from its cluster, and its spare took over. The observer got no block in 60 s. If the primary's disk was full instead, blocks came, but the observer stayed `cut off`.

**Cause.** An observer searched only once its connection had ended. The fix of [bug 3004](3004-observer-strays-from-upstream.md) hung up on a node that stayed unready, but never on the one at the named address.

**Fix.** Whenever the node that gives it a place has been unready for 10 s, the observer searches beside that connection. It leaves only for a node that has proved one of the keys, has given a place, and says that it is ready. This replaces the earlier rule.

**Not chosen.** To hang up on any unready node would break the stream every 10 s where there is no other, and swing between two that are both unready.

**Cost.** While an upstream is unready, each observer calls its contacts once a second, and less often after 10 s of that, down to once a minute.

**Tests.** `an_upstream_that_stays_unready_is_left_for_a_ready_node_with_its_key`, and `observer_stays_with_replaced_primary.py` in both ways.
