# 2105: a node that is cut off turns ready when its known peers' stake ends

Status: fixed

Found by a model testing clusters without a peer list, at 6c29d806.

**Trigger.** A member is cut off while it knows only one other. Further members join, and that one's stake ends.

**How it showed.** It said ready, with 0 of 73 blocks.

**Cause.** Its list shrank to one line, and repair took a list of one for the whole cluster.

**Fix.** A node that loses its last peer, while other keys have stake, must join again: through an entrypoint, through a member that calls, or as a first node. Until then it counts as cut off, and lets no other node join through it.
Its own spare's word does not count, since that is about to lose the same peers. It also leaves the file `records` as it was, so a restart does not take it for the only member.

**Tests.** `a_node_whose_known_peers_lose_their_stake_expects_others_until_it_has_joined_again` and `a_list_of_one_makes_no_node_ready_that_expects_peers` fail without the fix. The script is `ready_while_cut_off.py`.

**Cost.** If the only other member leaves for good and stops its node, the last one stays cut off until it names itself as an entrypoint. It can't tell that from a cut.
