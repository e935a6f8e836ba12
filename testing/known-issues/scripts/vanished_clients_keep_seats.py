"""A NAT forgets the connections of 22 clients of entries, and drops their packets. The node must
free their seats, so that they can connect again.
In the control no block comes while they are gone, so keep-alive probes are sent.

Options: wait=100
"""

import subprocess

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.chains import start_fed
from rigs.cluster import Node, main
from rigs.remote import ENTRIES_PORT, Entries, open_ports


async def case(net):
    node = Node(net, "node")
    open_ports(net, [node], api=False, entries=True)
    feeding = await start_fed(net, node)
    clients = [Entries(node) for _ in range(22)]
    assert await within(lambda: all(c.got for c in clients), 20), [c.error for c in clients]
    if CONTROL:
        feeding.cancel()
        await sleep(2)

    def ports():
        return [
            line.split()[-1].split(":")[-1]
            for line in subprocess.check_output(
                f"ss -Htn state established sport = :{ENTRIES_PORT}".split(), text=True
            ).splitlines()
        ]

    old = ports()
    net.rules("nat", *(f"tcp {way} {{{','.join(old)}}} drop" for way in ("sport", "dport")))
    for c in clients:
        c.task.cancel()
    began = now()
    while set(old) & set(ports()) and now() - began < opt("wait", 100):
        await sleep(1)
    net.say(
        f"after {now() - began:.0f} s the node keeps {len(set(old) & set(ports()))} of "
        f"{len(old)} dead connections"
    )
    again = Entries(node)
    await sleep(1)
    feeding.cancel()
    net.send(net.block(net.tip() + 2, sets=1, k=4).sets[0].fragments, [node])
    await within(lambda: again.got or again.error, 5)
    net.say("a new client:", again.error or f"{len(again.got)} slots")
    return not again.got


main(case)
