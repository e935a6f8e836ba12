"""A lone node with `forward-to` passes on three fragments of a set. It is restarted, and the same
three come again.

Exit 1 if it passes one on twice. control=1 leaves the restart out. how=kill makes it a crash.
"""

import signal
import socket

from rigs.basics import opt, sleep, until
from rigs.chains import leaders
from rigs.cluster import Node, main


async def case(net):
    downstream = socket.socket(type=socket.SOCK_DGRAM)
    downstream.bind((net.new_address(), 8002))
    downstream.setblocking(False)
    forwarded = []

    def count():
        try:
            while True:
                forwarded.append(downstream.recv(2048))
        except BlockingIOError:
            return len(forwarded)

    leaders(net)
    node = Node(net, "node", log_limit="64MiB", forward_to=f"{downstream.getsockname()[0]}:8002")
    await net.start([node])
    fragments = net.block(net.tip()).sets[0].fragments[:3]
    net.send(fragments, [node])
    assert await until(lambda: count() == 3, 10)
    if not opt("control", 0):
        await node.stop(signal.SIGKILL if opt("how", "stop") == "kill" else signal.SIGTERM)
        await net.start([node])
    net.send(fragments, [node])
    await sleep(3)
    net.say(f"3 fragments were passed on {count()} times in all")
    return len(forwarded) > 3


main(case)
