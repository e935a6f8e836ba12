"""`keelway fetch` writes to a pipe whose reader has gone.

Exit 1 unless its exit code is 141. In the control the reader stays.
"""

import os
import subprocess

from rigs.basics import opt, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main


async def case(net):
    key, node = Key("a"), Node(net, "n", log_limit="64MiB")
    net.schedule(lambda slot: key)
    await net.start([node])
    tail, block = Consumer(node), net.block(net.tip(), sets=1)
    assert await node.submit(block.sets[0].fragments) and await within(lambda: tail.blocks, 5)
    reader, writer = os.pipe()
    if not opt("control", 0):
        os.close(reader)
    done = subprocess.run(
        [net.binary, "fetch", str(block.slot), block.id, "--data-dir", node.data],
        stdout=writer,
        stderr=subprocess.PIPE,
        text=True,
        cwd=net.folder,
    )
    net.say("exit code", done.returncode, done.stderr[:200])
    return done.returncode != (0 if opt("control", 0) else 141)


main(case)
