# 9781: an observer's or a spare's History passes over a block that a member keeps

Status: fixed

Found by a model comparing the guarantees with the contract. It is what [bug 9022](9022-observers-gap-says-nobody.md) left.

**How it showed.** A member keeps a fork's block, which the followed node lacks. History gave the blocks on both sides and no gap, which says that nobody has one. A fetch by id on the same node got it.

**Cause.** The links showed the slot to be off the chain. On a member, History has by then asked every peer about it. An observer or a spare has asked only the nodes that it follows.

**Fix.** Such a node passes over no slot. It names each empty one in a gap, with at least one unreachable peer. So `keelway history` exits 1 there for a range with a skipped slot. History along a chain is as it was.

**Options that we did not take.**

| Option | Why not |
| --- | --- |
| Name only the slots below the followed nodes' logs | Within a log a member looks for what it lacks, but may need 25 s, and never logs a block that has a conflict. The answer would still be false at times. |
| Have the followed node ask its peers for lists | It gives the block itself, and is the better answer. But it needs a paced search that outlasts a request, and a defence against false lists that an honest upstream passes on. An upstream of 0.7.0 would still need this gap. |

**Tests.** `a_spare_or_an_observer_passes_over_no_slot` and `observer_passes_over_a_fork.py`.
