"""`keelway history --api ... | (sleep 75; cat)`: the reader of its output waits, as a pager does.

Exit 1 if the call fails or lacks blocks. In the control the reader waits 20 s.
Options: pause=75
"""

import asyncio
import subprocess

from rigs.basics import CONTROL, FIRST, opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.mock_peer import sign
from rigs.remote import open_ports, remote_flags

COUNT = 900


async def case(net):
    leaders(net, 4)
    node = Node(net, "node", owners=1, log_limit="256MiB", tip="host")
    open_ports(net, [node])
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)
    for slot in range(FIRST, FIRST + COUNT):
        await node.set_tip(slot)
        assert await node.submit(sign(net, slot, shapes=[dict(k=32, m=1)]).fragments())
    await sleep(1)
    words = ["history", str(FIRST), str(slot), "--json", *remote_flags([node])]
    call = subprocess.Popen(
        [net.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    await sleep(20 if CONTROL else opt("pause", 75))
    out, errors = await asyncio.to_thread(call.communicate)
    got = out.count('"event":"block"')
    net.say(f"exit {call.returncode}, {got} of {COUNT} blocks; {errors!r}")
    return got < COUNT


main(case)
