"""At boot, the tunnel that carries a multicast group gets its route 3 s after the node starts.
The node is restarted as the packaged unit does it:
after 1 s, unless it exits with 2. It must end up running.
In the control the route is there, and the address of `listen` is late instead.
"""

import asyncio

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.network import run_ip


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    node = Node(
        net,
        "node",
        owners=1,
        log_limit="128MiB",
        listen="10.9.1.1:8002",
        join_group="239.1.1.1:9000",
    )
    early, late = "addr add 10.9.1.1/32 dev lo", "route add 239.1.1.1 dev t0"
    if CONTROL:
        early, late = late, early
    run_ip(
        "link add t0 type veth peer name p0",
        "addr add 10.9.0.1/24 dev t0",
        "link set t0 up",
        "link set p0 up",
        early,
    )

    async def unit():
        while True:
            asyncio.ensure_future(node.start())
            await sleep(0.1)
            await within(lambda: node.process.poll() is not None, 600)
            if node.process.returncode == 2:
                return
            await sleep(1)

    _service = asyncio.ensure_future(unit())
    await sleep(3)
    run_ip(late)
    ready = await within(node.ready, 15)
    net.say(
        f"ready: {ready}; exit code: {node.process.poll()}",
        "" if ready else (node.folder / "log").read_text()[-200:],
    )
    return not ready


main(case)
