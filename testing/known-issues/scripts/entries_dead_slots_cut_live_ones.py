"""Slots that never finish keep their last, unfinished batch in the feed of entries, long after
the node has let them expire.
Once those add up, every later block is cut off, though it is whole and its batches are small.
how=loss: honest leaders, batches of 490 kB, and 34 slots each lose one set on the way to a node
that stands alone.
how=liar: honest batches of 62 kB, as Solana's, and one leader with a quarter of the slots leaves
31 kB unfinished in each of its own.

Options: how=loss|liar
"""

from rigs.basics import CONTROL, FIRST, SLOT_S, opt, sleep, until, within
from rigs.blocks import Key, Version
from rigs.cluster import Consumer, Node, main
from rigs.remote import Entries, open_ports


async def case(net):
    is_liar, keys = opt("how", "loss") == "liar", [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda slot: keys[slot % 4])
    node = Node(net, "node", tip="host", window_behind=10)
    open_ports(net, [node], api=False, entries=True)
    await node.start()
    slot, head = FIRST, None
    await node.set_tip(slot)
    await until(node.ready, 10)
    client, tail = Entries(node), Consumer(node, "--from-slot", FIRST)
    await sleep(0.5)

    async def send(version, skip=None):
        await node.set_tip(version.slot)
        for n, one in enumerate(version.sets):
            if n != skip:
                net.send(one.fragments, [node])
                await sleep(0.001)

    whole, dead = [], []
    while len(dead) < (275 if is_liar else 34):
        slot += 1
        dies = slot % 4 == 0
        shape = (
            dict(sets=2, batch=2, k=32 if dies else 1) if is_liar else dict(sets=16, batch=16, k=32)
        )
        head = Version(net.leader[slot], slot, whole[-1] if is_liar and whole else head, **shape)
        (dead if dies else whole).append(head)
        await send(head, (1 if is_liar else 5) if dies and not CONTROL else None)
    for _ in range(25):
        slot += 1
        await node.set_tip(slot)
        await sleep(SLOT_S)
    assert await within(
        lambda: all(
            v.slot in tail.blocks or v.slot in ended for ended in [tail.abandoned()] for v in dead
        ),
        20,
    ), "the dead slots have not ended"
    net.say(f"the node has let {len(tail.abandoned())} slots expire, and none is open")
    later = []
    for _ in range(20):
        slot += 1
        later.append(
            head := Version(
                net.leader[slot],
                slot,
                head,
                k=32,
                **(dict(sets=4, batch=2) if is_liar else dict(sets=16, batch=16)),
            )
        )
        await send(head)
        await sleep(0.2)
    assert await within(lambda: all(v.slot in tail.blocks for v in later), 10), (
        "the node lacks a later block"
    )
    await within(lambda: not client.lacks(later), 3)
    net.say(
        f"of 20 later whole blocks, the client lacks batches of {len(client.lacks(later))}; "
        f"its stream's error: {client.error}"
    )
    return client.lacks(later)


main(case)
