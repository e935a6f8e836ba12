# 8007: `/ready` says 200 with no tip or leaders, and after the chain has restarted

Status: fixed

Found by a model testing 0.7.0.

**Cause.** Readiness asked only the peers and the disk. A new chain version was not logged while the RPC had other trouble.

**Fix.** A node that takes its tip or leaders from an RPC or an upstream needs both to be ready. It is also unready while an RPC is on another chain, none works on its own, and no blocks come. Each new kind of trouble is logged.

**Test.** `a_node_is_unready_without_leaders_and_once_its_chain_has_restarted`.
