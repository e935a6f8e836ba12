"""Four members, and honest leaders. Two stock nodes hold 24 blocks, and the third starts with an
empty log once those have left the window. It calls `history` for the first five. Asked for far
links, the fourth member names 1,024 that it has made up. Their children are two true blocks of
3 kB, in turn, which both honest peers hold too. It gives the last set of each, and no other.

Exit 1 if the call has not ended after PATIENCE seconds. In the control it names no link.

Options: patience=100
"""

from rigs.basics import now, opt
from rigs.blocks import Key
from rigs.cluster import main
from rigs.mock_peer import Mock, far_links, images, serve, sign


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB", owners=1)
    nodes = net.members(4)
    node, holders, liar = nodes[0], nodes[1:3], nodes[3]
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    children, tries = [], []

    async def script(request, link):
        if request.kind == "FarLinks" and not opt("control", 0):
            return far_links(
                ((first, f"{n + 1:064x}"), (children[n % 2].slot, children[n % 2].id))
                for n in range(1024)
            )
        if request.kind == "Chain":
            if block := next((b for b in children if b.id == request.root), None):
                tries.append(now())
                return images([block.sets[-1].image])
            return link.writer.close()
        return serve({}, request)

    await Mock(liar, script).start()
    await net.start(holders)
    first = net.tip() + 1
    for slot in range(first, first + 24):
        await net.at(slot)
        net.send(sign(net, slot, sets=3, k=1).fragments(), holders)
    await net.start([node])
    children += [net.signed[first + 7], net.signed[first + 8]]
    began = now()
    code, lines, error = await node.command(
        "history", first, first + 4, patience=opt("patience", 100)
    )
    net.say(
        (
            f"history {'has not ended' if code is None else f'exits {code}'} after "
            f"{now() - began:.1f} s. It gave {[(e['event'], e.get('slot')) for e in lines]}, "
            f"and tried {len(tries)} of the 1,024 links"
        ),
        error,
    )
    return code != 0


main(case)
