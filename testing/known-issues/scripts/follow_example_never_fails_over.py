"""follow.py is given two nodes. The first one's machine loses power, or its process hangs. The
example waits on it for ever, and says nothing.
`keelway follow` beside it fails over. The control kills the process, which closes the
connection.

Options: how=power|hang
"""

import hashlib
import sys

from rigs.basics import CONTROL, opt, within
from rigs.blocks import Version
from rigs.builds import CHECKOUT
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.readers import Program
from rigs.remote import open_ports, remote_flags


async def case(net):
    leaders(net, 4)
    nodes = [Node(net, "first"), Node(net, "second")]
    open_ports(net, nodes)
    await net.start(nodes)
    blocks, first = [], net.tip()
    how = "kill" if CONTROL else opt("how", "power")
    python = Program(
        net,
        "python",
        sys.executable,
        "-B",
        CHECKOUT / "examples/python/follow.py",
        first,
        *remote_flags(nodes),
    )
    command = Program(
        net, "command", net.binary, "follow", "--json", "--from-slot", first, *remote_flags(nodes)
    )

    def lacks():
        return [
            v.slot
            for v in blocks
            if hashlib.sha256(v.data()).hexdigest() not in {line[-1] for line in python.lines}
        ]

    async def lead(count):
        for slot in range(net.tip() + 1, net.tip() + 1 + count):
            await net.at(slot)
            blocks.append(Version(net.leader[slot], slot, blocks[-1] if blocks else None))
            net.send(blocks[-1].fragments(), nodes)

    await lead(8)
    assert await within(lambda: not lacks(), 20), python.errors()
    if how == "power":
        net.rules("power", f"ip saddr {nodes[0].host} drop", f"ip daddr {nodes[0].host} drop")
    if how == "hang":
        nodes[0].pause()
    else:
        await nodes[0].stop()
    await lead(10)
    assert await within(lambda: {v.name for v in blocks} <= command.blocks(), 20), command.errors()
    await within(lambda: not lacks(), opt("patience", 30))
    net.say(
        f"follow.py lacks {len(lacks())} of the 10 later blocks; exit code {python.code}; it "
        f"said: {python.errors()[-200:]!r}"
    )
    return lacks()


main(case)
