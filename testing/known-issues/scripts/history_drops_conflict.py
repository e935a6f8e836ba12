"""A leader signs two versions of three slots in a row, one for each of two members. An observer
of the first member logs all three proofs.
Its History must give each slot's conflict, also for the block whose two ancestors only the
second member has.
With `control=1` that block has one such ancestor.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Node, main


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    a, b = net.members(2)
    net.flags |= dict(log_limit="64MiB")
    a.flags["observers"] = 2
    o = Node(net, "observer", peers=None, identity=None, upstream=f"{a.host}:8002")
    await net.start([a, b])
    await net.start([o])
    reader, at_b, slot = Consumer(o), Consumer(b), net.tip()

    async def give(block, to):
        net.send(flat(block), to)
        await sleep(0.3)
        return block

    ours = theirs = await give(Block(key, slot, None), [a, b])
    net.cut([a], [b])
    last = slot + 3 - CONTROL
    for s in range(slot + 1, last):
        ours, theirs = await give(Block(key, s, ours), [a]), await give(Block(key, s, theirs), [b])
    await until(lambda: last - 1 in reader.blocks and last - 1 in at_b.blocks, 10)
    net.heal()
    child = await give(Block(key, last, theirs), [a, b])
    await until(lambda: last in reader.blocks and last in at_b.blocks, 10)
    await give(Block(key, last, ours), [a, o])

    def logged():
        return sorted(
            {
                e["slot"]
                for e in reader.events
                if e["event"] == "conflict" and e["kind"] == "equivocation" and e.get("proof")
            }
        )

    assert await within(lambda: logged() == list(range(slot + 1, last + 1)), 40), logged()
    code, lines, error = await o.command("history", slot, last)
    assert code == 0 and any(e.get("id") == child.id for e in lines), (lines, error)
    net.say(
        "the log has proofs of",
        logged(),
        "and history gives",
        [(e["slot"], (e.get("conflict") or {}).get("kind")) for e in lines],
    )
    return set(logged()) - {e["slot"] for e in lines if e.get("conflict")}


main(case)
