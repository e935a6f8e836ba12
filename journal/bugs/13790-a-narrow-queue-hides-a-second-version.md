# 13790: a narrowed queue hides a second version

Status: open

Found by a model that checked changed tests. It is what the fix of [bug 10182](10182-a-narrowed-queue-drops-a-late-slot.md) left.

**Trigger.** A standalone node's sockets are filling, and are 7/8 full, or a quarter full at a rate that would fill the rest in 30 ms. That no longer takes a flood. A leader then sends a second version of a logged block.

**How it shows.** The kernel drops all packets of settled slots, so the node reports no conflict. The contract says that a second root of a finished set still gets through.

**Why it is so.** Replays of old slots would otherwise overflow the sockets, and cost new blocks. A classic filter sees only the slot.

**What to try.** With the eBPF filter, drop only the packets whose signature is a logged set's.
