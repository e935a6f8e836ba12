"""A member is paused or cut off, while a block's only holder moves or takes over. Once it is back,
its host asks for that block.

Exit 1 if a fetch says `not_found`, or History ends without the block. In the control the holder
stays as it is. Options: away=cut|pause change=move|takeover seconds=2
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.cluster import main
from rigs.lone_holder import cluster, connect, fetch


async def case(net):
    moves, is_cut = opt("change", "move") == "move", opt("away", "cut") == "cut"
    members, spare, block = await cluster(net, holder=3 if moves else 5)
    asker, address, denials = members[4], net.new_address(), []
    way = connect(asker)
    await sleep(6)
    assert await fetch(way, block) == "OK"
    if is_cut:
        net.cut([asker], [*members[:4], spare, address])
    else:
        asker.pause()
    if moves and not CONTROL:
        await members[3].stop()
        members[3].host = address
        await net.start([members[3]])
    elif not CONTROL:
        await until(lambda: spare.set_identity(members[1].key), 20)
    await sleep(opt("seconds", 2.0))
    assert await fetch(connect(members[0]), block) == "OK"
    net.heal() if is_cut else asker.resume()
    back = now()

    async def ask():
        at = round(now() - back, 1)
        history = asker.command("history", block.slot, block.slot)
        answer, (code, lines, _) = await asyncio.gather(fetch(way, block), history)
        if answer == "NOT_FOUND":
            denials.append((at, "not_found"))
        if (code == 0 or lines) and all(it["event"] != "block" for it in lines):
            denials.append((at, "gap" if lines else "skipped"))

    calls = []
    for pause in 0.2, 0.3, 0.5, 1, 1, 2, 0:
        calls.append(asyncio.ensure_future(ask()))
        await sleep(pause)
    await asyncio.gather(*calls)
    net.say("false answers, by seconds since it was back:", sorted(denials))
    return denials


main(case)
