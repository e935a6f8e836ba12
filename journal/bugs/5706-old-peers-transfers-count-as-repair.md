# 5706: a peer of 0.6.0 denies what a restarted member's spare holds

Status: fixed

Found by the model that fixed [bug 5703](5703-ready-before-its-spare-is-back.md), in a mixed cluster.

**How it showed.** A peer of 0.6.0 said `not_found` until the spare had greeted the restarted member, for up to 0.5 s. A peer of 6c29d806 waited.

**Cause.** For a transfer, 0.6.0 offers the ALPN names of both transfers and repair. The callee takes the first of its own names, which is repair's. So it treats those transfers as repair, which waits for no spare.

**Fix.** The transfers' names come first among the callee's. Those of 0.6.0 now have the limits of transfers too.

**Tests.** `ready_before_spare_is_back.py at=peer old=1`.
