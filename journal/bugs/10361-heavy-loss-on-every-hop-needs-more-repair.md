# 10361: with 30% loss on every hop, near relays leave more to repair than the tree

Status: open

Found by a model testing near relays.

**Trigger.** Every link of a cluster of over 64 members loses about 30% of its packets. At 20%, the model's p99 is that of the tree.

**How it shows.** On 70 real nodes with blocks of 300 kB, the excess was 39 ms at p50 and 161 at p99, where 0.7.0 had 19 and 87, in one run each. No block was lost.
With blocks of 10 MB on 200 modelled nodes, it is 0.5 to 1.2 s at p99 on three seeds, and 0.2 s with `--tree-only`.

**Cause.** Probably that a fragment must survive two hops. Under a leader that does not steer, a relay that has missed its fragment sends it once it has recovered the set.
Under one that steers, it does so only if the set needed repair, and the model leaves even that out. [Sending more again](../all-parity.md#trials-that-gained-nothing) did not help.

**Test.** `near_relays_are_as_quick_as_the_tree_when_every_hop_loses_three_tenths` is expected to fail.
