# 12108: a node that holds part of a set offers a second root

Status: fixed

Found by a model testing the clients.

**Trigger.** A leader's machine dies while it sends its first set, and another node gets a few fragments. The host moves there, and leads the slot with other bytes.

**How it showed.** The node offered another root, and then reported its own host's `equivocation`. `MayLead` offered such a slot too. The clients' note prevented it, but a stock host has none.

**Cause.** Both calls looked only at logged sets.

**Fix.** They also ask the owner, which has a row for each set of which any authentic fragment has come, dropped or not. It is asked again before each new root, since a fragment may come during the call. A closed slot counts as begun.

**What stays.** A crash loses the fragments of incomplete sets, so after one the node knows only what its peers give it again.

**Test.** `no_root_is_offered_for_a_slot_of_which_a_fragment_has_come`.

**Cost.** Nine short locks for each root that is offered.
