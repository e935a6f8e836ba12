"""Members on a sound `--rpc`, on a chain where under a third of the leaders run Keelway. No owed
slot ever gets its `gap`, and no begun one expires.

Options: others=9 (leaders besides the three members), behind=30 (0 for the default window).
control=1: the same chain and RPC, with `--tip host`. control=2: the RPC's tip, with others=2.
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import AgaveRpc, Chain, as_member


async def case(net):
    nodes, behind = [Node(net, f"n{i}") for i in range(3)], opt("behind", 30)
    keys = [n.key for n in nodes] + [
        Key(f"other{i}") for i in range(2 if CONTROL == 2 else opt("others", 9))
    ]
    order = [keys[at] for at in sorted(range(len(keys)), key=lambda at: at % 3)]

    class Turns(Chain):
        def __getitem__(self, slot):
            return order[slot // 4 % len(order)]

    chain = Turns(net, keys, slot_s=0.2)
    rpc = await AgaveRpc(chain).start()
    for n in nodes:
        as_member(
            n,
            rpc,
            nodes[0],
            slot_ms=200,
            window_behind=behind or None,
            tip="host" if CONTROL == 1 else None,
        )

    async def host():
        while CONTROL == 1:
            await asyncio.gather(*(n.set_tip(chain.tip()) for n in nodes), sleep(0.2))

    _hosting = asyncio.ensure_future(host())
    await net.start(nodes)
    await sleep(2)
    first = chain.tip() + 2
    consumer, given, begun = Consumer(nodes[0], "--from-slot", first), [], None
    for slot in range(first, first + 100 + (behind or 300) + opt("more", 200)):
        await chain.at(slot)
        before, block, node = (
            net.head,
            net.block(slot, sets=2, k=4),
            next((n for n in nodes if n.key is chain[slot]), None),
        )
        if not node:
            continue
        assert await node.submit(block.sets[0].fragments)
        if begun is None:
            begun, net.head = slot, before
        else:
            assert await node.submit(block.sets[1].fragments)
            given.append(slot)
    await sleep(1)
    assert set(given) <= set(consumer.blocks), consumer.account(given)
    owed = {
        slot
        for slot in range(first, max(it for it in given if it < first + 100))
        if slot not in given and slot != begun
    }
    net.say(
        "findings:",
        [it["name"] for it in (await report(nodes[0]))["findings"]],
        (await report(nodes[0]))["window"],
    )
    net.say("ancestors of delivered blocks:", consumer.account(owed))
    net.say(f"the unfinished slot {begun}:", consumer.abandoned().get(begun, "still open"))
    return owed - consumer.gaps() or begun not in consumer.abandoned()


main(case)
