"""The node's name has two addresses, and packets to the first are dropped. keelway follow must
reach the second.
In the control the first address refuses the connection.
"""

import socket
import subprocess

from rigs.basics import CONTROL, within
from rigs.chains import start_fed
from rigs.cluster import Node, main
from rigs.readers import Program
from rigs.remote import API_PORT, make_certificate, open_ports


async def case(net):
    node = Node(net, "node")
    open_ports(net, [node])
    folder = net.folder
    make_certificate(folder, "DNS:node.test")
    (folder / "hosts").write_text(
        f"127.0.0.1 localhost\n127.0.0.2 node.test\n{node.host} node.test\n"
    )
    (folder / "host.conf").write_text("multi on\n")
    # In this run's own mount namespace.
    for name in ("hosts", "host.conf"):
        subprocess.run(["mount", "--bind", folder / name, "/etc/" + name], check=True)
    assert [a[4][0] for a in socket.getaddrinfo("node.test", 1, type=socket.SOCK_STREAM)] == [
        "127.0.0.2",
        node.host,
    ]
    await start_fed(net, node)
    if not CONTROL:
        net.rules("dead", "ip daddr 127.0.0.2 drop")
    client = Program(
        net,
        "follow",
        net.binary,
        "follow",
        "--json",
        "--api",
        f"https://node.test:{API_PORT}",
        "--token-file",
        folder / "read.token",
        "--ca-file",
        folder / "api.pem",
    )
    await within(client.blocks, 60)
    net.say(f"{len(client.blocks())} blocks;", client.errors()[-300:])
    return not client.blocks()


main(case)
