"""A node starts on a sound RPC, of a chain whose clock account is only `slow` seconds behind.
One leader of a quarter of the slots signs the furthest of its slots that the window admits, again
and again. Honest blocks come on time throughout.
After `walk` seconds it sends a packet for each of its slots in the window.

judge=window: exit 1 if the window then ends over 300 slots past the tip (M11).
judge=blocks: exit 1 if an honest block comes over 2 s late, or not at all (M7).
Options: slow=6 walk=20 nodes=2 behind=150 control=1 (the chain's clock is right)
"""

import asyncio

from rigs import rpc as mock
from rigs.api import fields
from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Key, any_set, flat
from rigs.cluster import Consumer, Node, main

mock.EPOCH = 216_000
LAST_FIELD = 3


async def case(net):
    honest, liar = [Key(name) for name in "abc"], Key("liar")
    keys = [*honest, liar]
    net.leader = {slot: keys[slot // 4 % 4] for slot in range(3 * mock.EPOCH)}
    rpc = mock.MockRpc(net)
    rpc.slow_s = 0 if CONTROL else opt("slow", 6)
    net.flags |= dict(schedule=None, genesis_unix_ms=None, log_limit="1GiB", rpc=rpc.url)
    net.flags |= dict(window_behind=opt("behind", 150))
    nodes = net.members(count) if (count := opt("nodes", 2)) > 1 else [Node(net, "lone")]
    await net.start(nodes)
    await sleep(1)
    tail = Consumer(nodes[0], "--from-slot", net.tip())

    async def lead():
        while True:
            await net.at(slot := net.tip() + 1)
            if net.leader[slot] in honest:
                net.send(flat(net.block(slot, sets=2, k=8)), nodes)

    async def window_end():
        return fields((await nodes[0].status())[mock.WINDOW_FIELD])[LAST_FIELD]

    def lie(slot):
        return any_set(liar, slot, 1, 1).data[0]

    leading, began, sent = asyncio.ensure_future(lead()), now(), set()
    while now() < began + opt("walk", 20):
        slot = next(s for s in range(await window_end(), 0, -1) if net.leader[s] is liar)
        if slot not in sent:
            sent.add(slot)
            net.send([lie(slot)], nodes)
        await sleep(0.02)
    end = await window_end()
    net.say(f"after {len(sent)} packets, the window ends {end - net.tip()} slots past the tip")
    if opt("judge", "window") == "window":
        return end - net.tip() > 300
    rest = [s for s in range(net.tip() + 20, end) if net.leader[s] is liar and s not in sent]
    for at in range(0, len(rest), 30):
        net.send([lie(slot) for slot in rest[at : at + 30]], nodes)
        await sleep(0.005)
    await sleep(25)
    leading.cancel()
    is_whole = await within(lambda: set(net.signed) <= set(tail.blocks), 10)
    late = max(tail.blocks[s]["at"] - net.signed[s].made for s in net.signed if s in tail.blocks)
    net.say(f"{len(rest)} more;", tail.account(net.signed), f"| the slowest took {late:.1f} s")
    return not is_whole or late > 2


main(case)
