# 9020: a node on files or a host is ready without a tip and its leader

Status: fixed

Found by a model checking the fix of bug 8007.

**How it showed.** `/ready` said 200 on a node whose schedule had run out, whose host had given no epoch, or whose host had set no tip. The contract says that no node is ready without a tip and a leader for it.

**Cause.** `chain_verdict` checked that only where an RPC or a trusted upstream gives the tip.

**Fix.** One rule for every source: the schedule must have the leader of the tip. Until a host's first `SetTip` the tip is slot 0, as the manual has always said.

**What we did not do.** A lone node with `tip = "host"` that has the leader of slot 0 is ready before that first call. It takes the first slots of a new chain, and can't know that the chain is further on. Many rigs, such as `cursor_forgets_parent.py`, start such a node, wait until it is ready, and only then set the tip, so they would wait for ever. A node with peers is unready without the call, as it was before.

**Test.** `a_node_is_ready_only_while_it_has_the_leader_of_its_tip`.
