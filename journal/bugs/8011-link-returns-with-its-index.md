# 8011: a multicast group goes deaf when its link returns with the same index

Status: fixed

Found by a model testing observers.

**How it showed.** The link of a `join-group` was made anew with the index that it had, as when a card comes back from another namespace. No packet of the group came again, and nothing said so.

**Cause.** A socket's membership names its link by index, and outlives the link. The node's regular join then failed with `EADDRINUSE`, which it took for "still joined", while the new link had no such group. For IPv6, each round's new socket did join, but closing the last round's took the group off the new link again.

**Fix.** Each round reads which links have the group, from `/proc/net/igmp` or `igmp6`. It first ends the memberships on links that have lost it, and then joins.

**Not chosen.** To leave and join in every round needs no table, but loses packets each time. To hold the group with a second socket meanwhile does not help: the stale leave takes that socket's count.

**Cost.** Two reads of a small file every 10 s for each group. A group can be deaf for that long, as with any new link.

**Test.** `groups_are_joined_again_when_their_link_returns_with_its_index`.
