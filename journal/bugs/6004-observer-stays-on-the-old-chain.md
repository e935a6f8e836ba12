# 6004: nothing tells an observer's operator how to leave the old chain

Status: fixed

Found by a model testing upgrades.

**How it showed.** After a chain restart, an observer was reset and started before its upstream. It got no block, even after a further restart. `status` named the other chain, but advised to check keys and ports.

**Cause.** The new log took the old chain's version from the upstream. The manual named no order, and only an RPC's finding named `log reset`.

**Fix.** The manual gives the order. If an upstream is on another chain and none is without trouble, each finding about the upstreams names the reset.

**Not chosen.** A log without sets could take the new version by itself. But the observer may have repaired old blocks by then, so the advice would still be needed. And a log's version is all that keeps a wrong `upstream` from moving the node to another chain.

**Test.** `observer_keeps_old_chain.py`.
