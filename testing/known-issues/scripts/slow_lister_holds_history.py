"""Four members. The three stock nodes all hold BLOCKS blocks. One calls `history` for them. The
fourth member lists the same true blocks, 16 to a page, and takes 3.9 s for each page.

Exit 1 if the call takes over PATIENCE seconds. In the control it answers at once.

Options: blocks=400 patience=60
"""

from rigs.basics import now, opt, sleep, until
from rigs.blocks import Key
from rigs.cluster import Consumer, main
from rigs.mock_peer import END, Mock, page, serve, sign, whole


async def case(net):
    count = opt("blocks", 400)
    net.flags = dict(window_behind=count + 100, log_limit="256MiB", owners=1)
    nodes = net.members(4)
    stock, liar = nodes[:3], nodes[3]
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    pages = []

    async def script(request, link):
        if request.kind != "Blocks" or not link.name.endswith("transfer"):
            return serve({}, request)
        slots = sorted(filter(request.asks, net.signed))[:16]
        pages.append(now())
        await sleep(3.9 * (not opt("control", 0)))
        return page(
            [(s, whole(net.signed[s])) for s in slots], slots[-1] + 1 if len(slots) == 16 else END
        )

    await Mock(liar, script).start()
    await net.start(stock)
    first = net.tip() - count - 5
    tail = Consumer(stock[0])
    for slot in range(first, first + count + 2):
        net.send(sign(net, slot, sets=1, k=1).fragments(), stock)
        await sleep(0.005)
    await until(lambda: len(tail.blocks) == count + 2, 20)
    began = now()
    code, lines, error = await stock[0].command(
        "history", first, first + count - 1, patience=opt("patience", 60)
    )
    net.say(
        (
            f"history {'has not ended' if code is None else f'exits {code}'} after "
            f"{now() - began:.1f} s, with {len(lines)} of {count} blocks, all of which are in "
            f"its own log. The fourth member gave {len(pages)} pages"
        ),
        error,
    )
    return code != 0


main(case)
