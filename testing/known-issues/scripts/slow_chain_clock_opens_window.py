"""A member starts on a sound RPC, of a chain whose clock account is `slow` seconds behind the wall
clock. One leader of a quarter of the slots sends a tiny block for each of its next `early` slots,
at `rate` packets a second.

judge=window: exit 1 if the consumer gets a block from over 100 slots past the tip (M11).
judge=blocks: exit 1 if it lacks an honest block (M7).
Options: slow=86400 early=40000 rate=6000 whole=1 control=1 (the chain's clock is right)
"""

import asyncio

from rigs import rpc as mock
from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Key, any_set, flat
from rigs.cluster import Consumer, main

mock.EPOCH = 216_000


async def case(net):
    honest, liar = [Key(name) for name in "abc"], Key("liar")
    keys = [*honest, liar]
    net.leader = {slot: keys[slot // 4 % 4] for slot in range(3 * mock.EPOCH)}
    slots = [s for s in range(1500, 2 * mock.EPOCH) if net.leader[s] is liar][: opt("early", 40000)]
    lies = [any_set(liar, s, 1, 1, last=bool(opt("whole", 1))).data[0] for s in slots]
    rpc = mock.MockRpc(net)
    rpc.slow_s = 0 if CONTROL else opt("slow", 86400)
    net.flags |= dict(schedule=None, genesis_unix_ms=None, log_limit="1GiB", rpc=rpc.url)
    nodes = net.members(opt("nodes", 2))
    await net.start(nodes)
    await sleep(1)
    tail = Consumer(nodes[0], "--from-slot", net.tip())

    async def lie():
        began, rate = now(), opt("rate", 6000)
        for at in range(0, len(lies), 30):
            await sleep(began + at / rate - now())
            net.send(lies[at : at + 30], nodes)

    liars, first = asyncio.ensure_future(lie()), net.tip() + 1
    for slot in range(first, first + opt("slots", 75)):
        await net.at(slot)
        if net.leader[slot] in honest:
            net.send(flat(net.block(slot, sets=2, k=8)), nodes)
    await liars
    is_whole = await within(lambda: set(net.signed) <= set(tail.blocks), 10)
    early = [s for s in tail.blocks if s > net.tip() + 100]
    status = (await nodes[0].command("status"))[1][0]
    net.say(
        tail.account(net.signed),
        set(tail.abandoned().values()),
        "| window:",
        status["window"]["first"],
        status["window"]["last"],
    )
    net.say(f"{len(early)} blocks from the future, up to slot {max(early, default=0)}")
    late = [
        round(e["at"] - net.signed[s].made, 1) for s, e in tail.blocks.items() if s in net.signed
    ]
    net.say(
        "the slowest honest block took",
        max(late, default=0),
        "s; ready:",
        status["ready"],
        [it["name"] for it in status["findings"] if it["level"] != "ok"],
    )
    return bool(early) if opt("judge", "window") == "window" else not is_whole


main(case)
