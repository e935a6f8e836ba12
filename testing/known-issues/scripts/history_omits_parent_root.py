"""A lone node logs a `parent_root` conflict with its proof. History, plain and along a chain,
must give it with that slot's block.
`control=1` makes the conflict an equivocation.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Node, main


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    n = Node(net, "n0", log_limit="64MiB")
    await net.start([n])
    reader = Consumer(n)
    slot = net.tip()

    async def give(block):
        net.send(flat(block), [n])
        await sleep(0.5)
        return block

    parent = await give(Block(key, slot, None))
    child = await give(Block(key, slot + 1, parent if CONTROL else Block(key, slot, None)))
    if CONTROL:
        await give(Block(key, slot + 1, parent))
    logged = await within(
        lambda: [
            e["kind"]
            for e in reader.events
            if e["event"] == "conflict" and e["slot"] == child.slot and e.get("proof")
        ],
        5,
    )
    assert logged and child.slot in reader.blocks
    lacks = False
    for more in [], ["--chain", f"{child.slot}:{child.id}"]:
        _, lines, _ = await n.command("history", slot, child.slot, *more)
        line = next(e for e in lines if e.get("id") == child.id)
        net.say(
            "the log has",
            logged,
            "and history",
            *more[:1],
            "gives",
            (line.get("conflict") or {}).get("kind"),
        )
        lacks |= not line.get("conflict")
    return lacks


main(case)
