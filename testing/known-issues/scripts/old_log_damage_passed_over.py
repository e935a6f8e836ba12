"""0.3.0 writes a log of several segments. An old one is overwritten but for its first 8 KiB, and
the node is upgraded. Its first start reads that segment.

Exit 1 if neither the node's own log nor `status` names the damage. control=1 damages nothing.
"""

import os
import signal

from rigs.basics import SLOT_S, opt, sleep
from rigs.builds import release
from rigs.chains import leaders, send
from rigs.cluster import Node, User, main
from rigs.commands import run
from rigs.overrides import run_as

OLD = release("0.3.0")


async def case(net):
    node = Node(net, "node", log_limit="16MiB", window_behind=10, tip="host")
    leaders(net)
    run_as(node, OLD)
    await net.start([node])
    first = net.tip() - 110
    for slot in range(first, first + 100):
        await node.set_tip(slot)
        send(net, net.block(slot, sets=6), [node])
        await sleep(0.05)
    for _ in range(20):
        await node.set_tip(slot)
        await sleep(SLOT_S)
    await sleep(1)
    await node.stop(signal.SIGTERM)
    files = sorted((node.data / "log").glob("*.segment"))
    assert len(files) > 5
    victim = files[len(files) // 2]
    size = (node.folder / "log").stat().st_size
    if not opt("control", 0):
        victim.write_bytes((data := victim.read_bytes())[:8192] + os.urandom(len(data) - 8192))
    run_as(node)
    await net.start([node])
    await sleep(3)
    status = run(net.binary, "status", "--data-dir", node.data)
    said = (node.folder / "log").read_text()[size:] + status.stdout
    is_named = victim.name in said or "damage" in said
    tail = User(node)
    await sleep(2)
    net.say(
        "the start or status names it:",
        is_named,
        "| status exits",
        status.returncode,
        "| a consumer gets",
        len(tail.blocks),
        "blocks, then:",
        [it[3][-130:] for it in tail.exits],
    )
    return not is_named and not opt("control", 0)


main(case)
