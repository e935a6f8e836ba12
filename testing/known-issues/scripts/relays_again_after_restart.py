"""A lone node with `forward-to` passes on three fragments of a set. It is restarted, and the same
three come again.

It may pass each on once in each run. With how=kill it is a crash, and the script exits 1 if one
goes twice in all, which is a limit. Otherwise it exits 1 if one goes twice in a run.
control=1 leaves the restart out.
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
    await until(lambda: count() == 3, 10)
    is_crash = opt("how", "stop") == "kill"
    if not opt("control", 0):
        await node.stop(signal.SIGKILL if is_crash else signal.SIGTERM)
        await net.start([node])
    for _ in range(3):
        net.send(fragments, [node])
        await sleep(1)
    net.say(f"3 fragments were passed on {count()} times in all")
    compared = forwarded if is_crash or opt("control", 0) else forwarded[3:]
    return len(compared) > len(set(compared))


main(case)
