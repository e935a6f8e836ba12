"""A subscriber starts at the oldest slot of a log that has trimmed the first sets of one block.
That block and an older one were finished after later slots, as repair does it.

Exit 1 if it gets `late` for a block that the node can't give.
With control=1 that block's sets come together.
"""

from rigs.basics import CONTROL, sleep, until
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main


async def case(net):
    leaders(net)
    node = Node(net, "n0", log_limit="8MiB", owners=1)
    await net.start([node])
    slot = net.tip() - 100

    async def add(count):
        nonlocal slot
        for _ in range(count):
            slot += 1
            assert await node.submit(flat(net.block(slot, sets=8, k=16)))
            await sleep(0.03)

    await add(5)
    older = net.block(slot + 1, sets=1, k=4)
    slot += 2
    slow = net.block(slot, sets=8, k=16)
    assert await node.submit([f for one in slow.sets[: 8 if CONTROL else 4] for f in one.fragments])
    await add(20)
    assert await node.submit(flat(older))
    assert await node.submit(flat(slow))
    assert (await node.command("fetch", slow.slot, slow.id))[0] == 0
    while (await node.command("fetch", slow.slot, slow.id))[0] == 0:
        await add(2)
    user = Consumer(node)
    await until(lambda: slot in user.blocks, 5)
    wrong = False
    for event in user.events:
        if event["event"] in ("late", "gap", "abandoned"):
            net.say({k: v for k, v in event.items() if "slot" in k or k in ("event", "seq")})
        if event["event"] == "late":
            code, _, why = await node.command("fetch", event["slot"], event["id"])
            net.say("  fetch:", code, why)
            wrong |= code != 0
    return wrong


main(case)
