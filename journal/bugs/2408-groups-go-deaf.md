# 2408: multicast groups go deaf after their link is made anew

Status: fixed

Found by a model testing observers.

**How it showed.** With eight IPv4 groups on the port of `listen`, four stayed deaf after the link was made anew twice. Nothing was logged.

**Cause.** A membership on a link that is gone still counts towards the 20 that a socket may have, and the error was dropped.

**Fix.** When the route gives a new link, the socket first leaves the group on the old ones, whose indices it has read from `net/igmp` in `/proc`. A failure is logged once. Joining by a spare socket, as for IPv6, does not work: sockets that share a port must not take others' groups, and IPv4 checks the link too.

**Test.** `a_group_is_joined_again_though_its_socket_has_no_membership_to_spare`, and `remade_tunnel_ends_feed.py`.
