"""The `lead` example submits a block while the node's write is slow (strace), and the node is
killed before the commit and started again. The example must end: with the block, or with an
error (docs/leading.md: submit the same fragments again). Control: no kill.
"""

import random
import subprocess

from rigs.api import fields
from rigs.basics import opt, sleep
from rigs.builds import CHECKOUT, program
from rigs.chains import give, lone
from rigs.cluster import main

LEAD = program(CHECKOUT / "crates/keelway/examples/lead.rs")


async def case(net):
    node = await lone(net, window_behind=10)
    x = net.tip() + 5
    await give(net, net.block(x - 5), node)
    parent = net.head
    (net.folder / "block").write_bytes(random.randbytes(100_000))
    await sleep(1.5)
    calls = "pwrite64,pwritev,pwritev2,io_submit"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-p",
            str(node.process.pid),
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:delay_enter=2s",
        ]
    )
    await sleep(0.7)
    lead = subprocess.Popen(
        [
            LEAD,
            node.data,
            net.leader[x].write(net.folder / "key.json"),
            str(x),
            net.folder / "block",
            str(parent.slot),
            parent.id,
        ],
        stdout=subprocess.DEVNULL,
    )
    await sleep(1)
    assert lead.poll() is None
    if not opt("control", 0):
        await node.stop()
        await net.start([node])
    tracer.terminate()
    for slot in range(x + 2, x + 62):  # Later leaders build on the last block that they have.
        if lead.poll() is not None:
            break
        await net.at(slot)
        await give(net, net.block(slot), node)
    net.say(
        f"slot {x}: the example's exit code is {lead.poll()}; the window begins at "
        f"{fields((await node.status())[11])[1]}"
    )
    return lead.poll() is None


main(case)
