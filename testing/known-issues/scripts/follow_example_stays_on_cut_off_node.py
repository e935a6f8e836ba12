"""follow.py is given two of three members. The first is cut off from the cluster, and says that it
is not ready, but its API goes on.

Exit 1 if the example stays there without blocks, while `keelway follow` beside it moves.
The control kills that node.
"""

import hashlib
import sys

from rigs.basics import CONTROL, opt, within
from rigs.blocks import Version
from rigs.builds import CHECKOUT
from rigs.chains import leaders
from rigs.cluster import light, main
from rigs.readers import Program


async def case(net):
    leaders(net, 4)
    light(net)
    first, second, third = nodes = net.members(3)
    await net.start(nodes)
    blocks, slot = [], net.tip()
    example = CHECKOUT / "examples/python/follow.py"
    python = Program(net, "python", sys.executable, "-B", example, slot, first.data, second.data)
    folders = ["--data-dir", first.data, "--data-dir", second.data]
    command = Program(net, "command", net.binary, "follow", "--json", "--from-slot", slot, *folders)

    def lacks():
        had = {line[-1] for line in python.lines}
        return [v.slot for v in blocks if hashlib.sha256(v.data()).hexdigest() not in had]

    async def lead(count, to):
        for slot in range(net.tip() + 1, net.tip() + 1 + count):
            await net.at(slot)
            blocks.append(Version(net.leader[slot], slot, blocks[-1] if blocks else None, k=4))
            net.send(blocks[-1].fragments(), to)

    await lead(8, nodes)
    assert await within(lambda: not lacks(), 30), python.errors()
    net.cut([first], [second, third])
    if CONTROL:
        await first.stop()
    await lead(opt("blocks", 150), [second, third])
    assert await within(lambda: {v.name for v in blocks} <= command.blocks(), 20), command.errors()
    await within(lambda: not lacks(), 5)
    net.say(f"the command has all, and said {command.errors()[-150:]!r}")
    net.say(
        f"follow.py lacks {len(lacks())} blocks; exit {python.code}; "
        f"it said {python.errors()[-200:]!r}"
    )
    return lacks()


main(case)
