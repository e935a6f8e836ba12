# 9961: `status` takes other packets for Turbine's

Status: fixed

Found by a model that tested `--solana-gossip` against Agave 4.4.0 on loopback.

**How it showed.** With the Turbine port blocked, `status` at times showed 126 shreds a second by Turbine, and `much repair` in place of `no turbine`. On a member whose gossip port was blocked, it counted the peers' fragments as Turbine's and had no finding.

**Cause.** The figure is all packets less those of repair, whose count is up to 50 ms older. The finding also needed a silent port, which a node with peers or a feed never has.

**Fix.** The figure is 0 if no datagram has come to the port. A node that the RPC does not list after 90 s gets a warning even while packets come. The manual says that the figure includes feeds and peers, since Turbine's packets look the same.

**Tests.** `answers_that_gossip_has_yet_to_count_do_not_pass_for_turbine` and `a_finding_names_the_port_that_is_closed`.
