# 9760: a broken block without a header can't come late

Status: fixed

Found by a model that read the code. No release had it.

**Trigger.** Under Solana's rules, a node misses a block whose chain of roots is broken. Peers list it by its last root, and the node never gets it. A fetch says that nobody has it.

**Cause.** Since [bug 9410](9410-late-block-of-two-versions.md), a fetch crosses a break only if an id proves the result. A last root proves nothing before the break.

**Fix.** That of [bug 9411](9411-open-slot-completed-from-two-versions.md). Peers list the block by an id that covers all its sets, and a fetch checks that id as it does Alpenglow's.

**Tests.** `a_broken_block_comes_late_under_the_same_id` and `each_id_gives_its_own_bytes_on_every_node`.
