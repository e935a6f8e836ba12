"""`Node::start` must return its failure, also when it is called in an async function, as in
docs/embedding.md.

The node has peers, and another process listens at its `api-socket`. control=1: it is called on
a plain thread.
"""

import socket
from pathlib import Path

from rigs.basics import CONTROL
from rigs.builds import program
from rigs.cluster import light, listing, main
from rigs.commands import Box, run_command

PROGRAM = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    light(net)
    node = Box(net, "node", api_socket=str(net.folder / "taken.sock"))
    net.schedule(lambda slot: node.key)
    listing(net, [(node, "100")], node.peers)
    node.save()
    other = socket.socket(socket.AF_UNIX)
    other.bind(node.config["api_socket"])
    other.listen()
    code, out, err = await run_command(PROGRAM, node.toml, "thread" if CONTROL else "async")
    net.say("exit code", code, out, err[:300])
    return code != 0 or "refused" not in out


main(case)
