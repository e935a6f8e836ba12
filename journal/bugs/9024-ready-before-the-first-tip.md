# 9024: a lone node is ready before its host's first `SetTip`

Status: fixed

This is what is left of bug 9020.

**Trigger.** A node without peers has `tip = "host"` and a schedule with slot 0, and its host has not yet set the tip.

**How it shows.** `/ready` says 200, though the node refuses the blocks of a chain that is further on. The contract says that no node is ready without a tip.

**Fix.** Slot 0 is the documented tip until the first call, and a new chain begins there. So the node checks some of the packets that it refuses as too new, as it does on an RPC's tip. Once a leader's signature shows that the chain is further on, it is unready until the host sets a tip.

**What we did not do.** It could be unready from the start. But hosts that follow the manual of 0.7.0, and rigs such as that of `cursor_forgets_parent.py`, wait for such a node to be ready before they set its tip, and would wait for ever. So it is still ready while it has heard no leader.

**Test.** `a_node_is_not_ready_until_its_host_has_set_a_tip`.

**Judged again for 0.8.0.** Is the rest a wrong answer? The contract has two conditions. A node needs "a tip and a leader for it", and the manual of 0.7.0 defines that tip as slot 0, whose leader this node has. And it must not know that it refuses the chain's blocks, which it does only once a leader has signed one.
Until then it looks just like the first node of a new chain, which takes every block that comes. The contract's own scripts read it that way too: `cursor_forgets_parent.py` and `trim_gaps_running_slot.py` wait for such a node to be ready before they set its tip. So we left it.
The case against: `set-identity` calls the same state "no tip". But that is only on a node with peers, which is unready without the call.
