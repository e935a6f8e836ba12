"""The node runs under `ulimit -f` of 1 MiB, and gets 30 blocks of 48 kB.

Exit 1 if a signal kills it. It may refuse to start with exit 2, stop with exit 1, or go on.
control=1 sets no limit.
"""

import asyncio

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.cluster import Node, main


async def case(net):
    net.flags = dict(log_limit="256MiB")
    node, key, script = Node(net, "a"), Key("leader"), net.folder / "keelway"
    net.schedule(lambda slot: key)
    script.write_text(
        f"#!/bin/sh\nulimit -c 0; {'' if opt('control', 0) else 'ulimit -f 2048'}\nexec "
        f'{net.binary} "$@"\n'
    )
    script.chmod(0o755)
    net.binary = str(script)
    asyncio.ensure_future(node.start())
    await sleep(2)
    first = net.tip() - 60
    for slot in range(first, first + 30):
        net.send([f for one in net.block(slot).sets for f in one.fragments], [node])
        await sleep(0.05)
    await sleep(1)
    code = node.process.poll()
    net.say(
        f"exit: {code}; its last line: {(node.folder / 'log').read_text().splitlines()[-1][28:90]}"
    )
    return code is not None and code < 0


main(case)
