"""25 members. A stock node that is 100 ms away holds an old block of 92 kB, and 15 members say at
once that they lack it. Another stock node calls `fetch` for it. Eight members, which is under a
third, answer with junk that trickles at 8 kB in 3 s.

Exit 1 if the fetch fails. In the control only seven do.

Options: liars=8
"""

import struct

from rigs.basics import now, opt, sleep
from rigs.blocks import Key
from rigs.cluster import main
from rigs.mock_peer import Mock, far, honest, serve, sign


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB", owners=1)
    node, holder, *others = net.members(25)
    liars = others[: opt("liars", 8) - opt("control", 0)]
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])

    async def trickle(request, link):
        if request.kind != "Chain":
            return serve({}, request)
        link.write(struct.pack(">I", 100_000))
        for _ in range(12):
            link.write(bytes(8200))
            await link.writer.drain()
            await sleep(3)
        link.writer.close()

    for n in others:
        await Mock(n, trickle if n in liars else honest({})).start()
    await net.start([holder])
    slot = net.tip()
    block = sign(net, slot, sets=3, k=32)
    net.send(block.fragments(), [holder])
    await net.at(slot + 14)
    await far(node, [holder], 0.05)
    await net.start([node])
    began = now()
    code, lines, error = await node.command("fetch", slot, block.id)
    net.say(f"fetch exits {code} after {now() - began:.1f} s", error)
    assert (await holder.command("fetch", slot, block.id))[0] == 0
    return code != 0 or lines[0]["sha256"] != block.sha


main(case)
