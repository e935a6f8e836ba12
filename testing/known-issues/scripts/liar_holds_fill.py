"""A fill asks a new member for old slots, whose blocks an honest peer holds. A liar lists a
made-up block for the first slot, which was skipped, and never answers a request for it.

Exit 1 if the fill lacks a block after PATIENCE seconds. In the control, the liar lists nothing.

Options: patience=35 control=1
"""

import asyncio

from rigs.basics import now, opt, within
from rigs.chains import leaders
from rigs.cluster import Consumer, Net, main
from rigs.mock_peer import Mock, Request, Tls, holding, honest, page, serve, sign


async def case(net: Net) -> bool:
    net.flags = dict(window_behind=8, log_limit="64MiB")
    node, holder, liar = net.members(3)
    leaders(net)
    skipped = net.tip() - 16
    for slot in range(skipped + 1, net.tip() + 1):
        sign(net, slot, sets=1, k=1)
    owed = set(net.signed)

    async def lie(request: Request, link: Tls) -> bytes:
        if request.kind == "Chain":
            await asyncio.Future()
        if request.kind == "Blocks" and request.asks(skipped) and not opt("control", 0):
            return bytes(page([(skipped, holding([(0, 1)], "ab" * 32))]))
        return bytes(serve({}, request))

    async def lead() -> None:
        while True:
            await net.at(slot := max(net.signed) + 1)
            net.send(sign(net, slot, sets=1, k=1).fragments(), [node])

    await Mock(liar, lie).start()
    await Mock(holder, honest(net.signed)).start()
    await net.start([node])
    leading, began = asyncio.ensure_future(lead()), now()
    tail = Consumer(node, "--from-slot", skipped, fill=True)
    is_whole = await within(lambda: owed <= set(tail.blocks), opt("patience", 35))
    leading.cancel()
    net.say(tail.account(owed), f"after {now() - began:.1f} s")
    return not is_whole


main(case)
