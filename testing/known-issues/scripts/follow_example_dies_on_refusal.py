"""follow.py has two nodes, of which the second refuses it. The first restarts.

Exit 1 if the example ends, and does not go on with the first node. The control is `keelway follow`.
Options: how=token (the second node has another token) | old (it runs 0.6.0, which lacks Follow)
"""

import signal
import sys

from rigs.basics import CONTROL, opt, until, within
from rigs.builds import CHECKOUT, release
from rigs.chains import chain, leaders
from rigs.cluster import Node, main
from rigs.readers import Program
from rigs.remote import open_ports, remote_flags

OLD = opt("how", "token") == "old" and release("0.6.0")


async def case(net):
    leaders(net)
    first, second = nodes = [Node(net, name, log_limit="64MiB") for name in "ab"]
    if OLD:
        where = [word for n in nodes for word in ["--data-dir"] * CONTROL + [n.data]]
    else:
        open_ports(net, nodes)
        second.flags["api_read_token_file"] = second.flags.pop("api_host_token_file")
        where = remote_flags(nodes)
    await net.start([first])
    assert await second.start(OLD)
    words = [sys.executable, "-B", CHECKOUT / "examples/python/follow.py"]
    words = [net.binary, "follow", "--from-slot"] if CONTROL else words
    client = Program(net, "client", *words, net.tip(), *where)
    chain(net, nodes)
    assert await within(lambda: client.lines, 30), client.errors()
    await first.stop(signal.SIGTERM)
    await until(lambda: any(it in client.errors() for it in ("token", "UNIMPL", "lacks")), 30)
    await net.start([first])
    had = len(client.lines)
    await within(lambda: len(client.lines) > had or client.code is not None, 30)
    net.say("exit code", client.code, "|", client.errors()[-200:])
    return len(client.lines) == had


main(case)
