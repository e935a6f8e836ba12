# 10361: with 30% loss on every hop, near relays leave more to repair than the tree

Status: fixed

Found by a model testing near relays.

**Trigger.** Every link of a cluster of over 64 members loses about 30% of its packets. At 20%, the model's p99 is that of the tree.

**How it shows.** On 70 real nodes with blocks of 300 kB, the excess was 39 ms at p50 and 161 at p99, where 0.7.0 had 19 and 87, in one run each. No block was lost.
With blocks of 10 MB on 200 modelled nodes, it is 0.5 to 1.2 s at p99 on three seeds, and 0.2 s with `--tree-only`.

**Cause.** Probably that a fragment must survive two hops. Under a leader that does not steer, a relay that has missed its fragment sends it once it has recovered the set.
Under one that steers, it does so only if the set needed repair, and the model leaves even that out. [Sending more again](../all-parity.md#trials-that-gained-nothing) did not help.

**Fix.** The leader's probes show the loss before its turn. If over 28% of the members needed a second probe, each fragment goes to two relays from the first set on. Accusations did that before, but only after a turn's first sets.
[The journal](../near-relays-stay-the-default.md) has the figures: near relays are now quicker than the tree at that loss.

**Cost.** About 3 to 10% more bytes at such loss. Members that ignore first probes can cause the doubling, as lying monitors can ([10121](10121-heavy-loss-accuses-honest-relays.md)).

**Tests.** `near_relays_are_as_quick_as_the_tree_when_every_hop_loses_three_tenths` and `each_fragment_gets_two_relays_from_the_start_only_if_probes_show_heavy_loss`.
