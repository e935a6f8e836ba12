# 910: a failover hides an ancestor that the consumer never had

Status: fixed

It came with a fix of [bug 523](523-failover-repeats-old-blocks.md), and was in no release.

**Trigger.** A node misses a block. The leader of that block's child signs two versions, so the node abandons the child or keeps the version that the chain does not use.
Before the node gives up on the missed block, its consumer passes about 100 runs of skipped slots and another conflict. It then moves to a node that has the whole chain and saw no conflict.

**How it showed.** No event named the missed block. Version 0.6.0 gives `late` with `maybe_had`.

**Cause.** The new log left out the ancestors of the blocks that the cursor remembers. That assumes that the consumer was told of each one's parent. It was not, if it had no version of the child or another one.

**Fix.** That inference is removed, and bug 523 has another fix. Stopping at the cursor's own conflicts would have mended these two triggers, but not their kind.
A cursor has no ids, so a consumer can have one version from one log and the other's child from the next, with no conflict in either.

**Tests.** `failover_hides_ancestor.py`, and those of `crates/stream/tests/subscription/ancestors.rs`.
