# 741: a first node that is wiped and cut off takes itself for the only member

Status: fixed

Found by a model testing [joining](../records.md) as a user.

**Trigger.** A node names only itself as its entrypoint. It loses its data folder, and no member reaches it in the 3 s that it waits after its start.

**How it shows.** It becomes ready with no peer. History and fetch by id say `not_found` of blocks that the members hold, until one of them calls it.

**Cause.** Its settings, folder and stakes are those of a cluster's true first start, at which it must become ready alone.

**Fix.** It still becomes ready, but does not speak for the cluster. While it knows of no other member and other keys have stake, History and fetch by id treat it as cut off: they give what the log has,
and refuse the rest with `catching_up`. That is decided when the call begins, since a member that is met later is not asked. Once a member calls, it fetches what it missed.

**Options not taken.** Staying unready would leave a chain's first adopter without a node. A command that founds a cluster would be a step more than "the first names itself".
The price of the fix is that a true first adopter gets no `not_found` until a second member joins.

**Tests.** `first_node_wiped_alone.py`, `first_node_catches_up.py`, and `a_first_node_denies_no_block_until_it_has_met_a_member`.
