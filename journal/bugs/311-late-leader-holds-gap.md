# 311: late leader holds gap

Status: open

**Found by** a model testing the newest fixes, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** The chain halts just after a new node starts, and one leader sends its slots behind the window.

**How it shows.** A true `gap` waits for as long as that leader goes on.

## The tester's record

- Trigger: bug 196's state (a new node that has heard under a third of the leaders, then no more blocks). One leader sends one packet for each of its own slots once that is behind the window.
- Got: no gap in 40 s, with a 6 s window. Right: a gap after 6 s, as in the control, with one repeated packet, and on 0.5.0.
- Cause: crates/node/src/old_packets.rs:104. Any one leader's newer slot renews `heard_behind`. Fix: renew only when two leaders (or over a third) are heard behind the window, or cap one leader's renewals.
- Script: late_leader_holds_gap.py (control=1; repeat=1 is bug 196, and passes).

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""PYTHONPATH=faults/cluster. late_leader_holds_gap.py KEELWAY [control=1] [repeat=1]
A new lone node gets three blocks by three of ten leaders, and misses one that they descend from. Then the chain halts. One leader sends one packet for
each of its own slots, once that is behind the window (6 s). Exit 1 if no gap comes in 40 s. control=1: it sends nothing. repeat=1: one packet again and again (bug 196)."""
from rig import *

async def case(net):
    keys = [Key(f"k{i}") for i in range(10)]; net.schedule(lambda s: keys[s % 10]); net.flags = dict(log_limit="64MiB", window_behind=15); n = Node(net, "n"); await net.start([n]); c = Consumer(n); first = net.tip() + 1
    for s in range(first, first + 4):
        await net.at(s); block = net.block(s, sets=1, k=2)
        if s != first + 1: net.send(block.sets[0].fragments, [n])
    began, packet = now(), None
    while now() < began + 40 and not c.gaps():
        s = (net.tip() - 17 - (first + 6)) // 10 * 10 + first + 6
        if not (packet and opt("repeat", 0)): packet = Block(net.leader[s], s, None, sets=1, k=2).sets[0].fragments[:1]
        if not opt("control", 0): net.send(packet, [n])
        await sleep(1)
    net.say("gap", spans(c.gaps()), f"after {now() - began:.0f} s"); return first + 1 not in c.gaps()
main(case)
```
