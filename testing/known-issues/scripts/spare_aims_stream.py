"""A named spare's `advertise` is the address of a bystander, a socket of this script that holds no
key and never answers.

Exit 1 if the primary sends fragments there. The control has no `advertise`.
"""

import asyncio
import collections
import socket

from rigs.basics import CONTROL, sleep
from rigs.chains import chain, leaders
from rigs.cluster import Node, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB")
    primary, *_ = nodes = net.members(3)
    leaders(net)
    where = net.new_address()
    spare = Node(
        net, "spare", primary=primary.key.text, advertise=None if CONTROL else where + ":8002"
    )
    primary.flags["spares"] = spare.key.text
    sink = socket.socket(type=socket.SOCK_DGRAM)
    sink.bind((where, 8002))
    sink.setblocking(False)
    got = collections.Counter()

    def read():
        data, source = sink.recvfrom(2000)
        got[source[0]] += len(data) > 1000

    asyncio.get_running_loop().add_reader(sink, read)
    await net.start(nodes)
    assert await spare.start(), (spare.folder / "log").read_text()
    chain(net, nodes, sets=2)
    await sleep(15)
    net.say(
        "fragments at the bystander, by sender:",
        dict(got),
        "| primary:",
        primary.host,
        "| spare:",
        await spare.role(),
        "ready",
        await spare.ready(),
    )
    return sum(got.values())


main(case)
