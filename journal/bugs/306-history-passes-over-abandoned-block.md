# 306: history passes over abandoned block

Status: open

**Found by** a model checking a record of clients' requests, on real processes of 38d7eb0. No fix has been tried. The cause is from reading, and its lines are those of that commit.

**Trigger.** Only a peer holds a whole block, of a slot that it abandoned for a conflict.

**How it shows.** History passes over the slot.

## The tester's record

- Kind: wrong answer. H1 ("whole, signed blocks that this log or any peer's holds, each known version"), SPEC 7 ("to pass over a slot ... says that neither this log nor any peer that can be reached has the block").
- Trigger: a leader equivocates, and a node has logged all sets of one version by the time it abandons the slot (a set came out of order, or the rival came in the same burst). No block that the asker can read names it yet.
- Got: History on the holder gives the block. On its peer: exit 0, no block and no gap, while `fetch` by id on that same peer gets it. In random runs also a `not_found` gap over such a block, and second versions left out.
- Runs: 3 of 3 (3 slots each), and 5 of about 15 random runs with liars. Control (the rival comes after the `block`): both give it.
- Cause: repair/src/local.rs:108 `to_wire` gives peers an id only for `Ending::Complete`, while transfer/src/history/listing.rs `From<Held>` lists for the node itself "every block whose sets are all logged, whether or not it was delivered".
- Fix: give `last_root` for a whole slot in the listing for History (local.rs:154), which already carries the conflict. Or, if such a block is meant not to count, don't give it locally either.

## The script

It uses the rigs of the shared fault scripts, and has yet to be ported to testing/known-issues, so CI does not run it.

```python
"""history_passes_over_peers_abandoned_block.py KEELWAY [control=1]

A leader equivocates while b is down. Node a abandons the slot, but has logged all sets of one version, which its own History and fetch give.
History on b must give that block too, or name the slot (H1; SPEC 7: to pass over a slot says that no peer has the block). Control: the second version comes after a's `block`.
"""
from more_rig import *

async def case(net):
    net.flags = dict(window_behind=12); nodes = a, b = net.members(2); keys = [Key(f"leader{i}") for i in range(3)]; net.schedule(lambda slot: keys[slot % 3]); await net.start(nodes)
    flat = lambda sets: [f for one in sets for f in one.fragments]
    async def blocks(count):
        for _ in range(count): await net.at(slot := net.tip() + 1); net.send(flat(net.block(slot, sets=1).sets), nodes)
    await blocks(2); first = net.tip(); await b.stop(signal.SIGTERM); forks = {}
    for number in range(6):
        await net.at(slot := net.tip() + 1); one, other = (Block(net.leader[slot], slot, net.head, sets=2) for _ in range(2)); forks[slot] = one
        if opt("control", 0): net.send(flat(one.sets), [a]); await sleep(0.2); net.send(other.sets[0].fragments[:1], [a])
        else: net.send(one.sets[1].fragments, [a]); await sleep(0.1); net.send(one.sets[0].fragments[:16 * (number % 2)] + other.sets[0].fragments[:1] + one.sets[0].fragments, [a])
        await blocks(1)
    last = net.tip(); await blocks(16); await b.start(); assert await until(b.ready, 30); await blocks(10); said = {}
    for n in nodes:
        code, lines, _ = await n.command("history", first, last); said[n] = {x for e in lines for x in range(e.get("slot", e.get("first_slot")), e.get("slot", e.get("last_slot")) + 1)} & set(forks)
        print(n, "exit", code, "gives or names", spans(said[n]), "of", spans(forks), [e for e in lines if e["event"] == "gap"], "conflicts printed:", sum("conflict" in json.dumps(e) for e in lines))
    assert said[a], "a logged no whole block"
    print("fetch by id on b:", [(await b.command("fetch", slot, forks[slot].id))[0] for slot in sorted(said[a])])
    return said[a] - said[b]
main(case)
```
