"""An embedding host starts a node from a config that has no `chain-version`, RPC or upstream.

Exit 1 unless the start is refused for that. control=1 gives the file to `keelway run`.
"""

from pathlib import Path

from rigs.basics import CONTROL
from rigs.builds import program
from rigs.cluster import light, main
from rigs.commands import Box, run_command

HOST = program(Path(__file__).with_name("embedded_start_panics.rs"))


async def case(net):
    light(net)
    node = Box(net, "node", peers=None, chain_version=None)
    net.schedule(lambda slot: node.key)
    node.save()
    words = [net.binary, "run", "--config", node.toml] if CONTROL else [HOST, node.toml, "thread"]
    code, out, err = await run_command(*words)
    net.say("exit code", code, out, err[:300])
    return "`chain-version` is not set" not in out + err


main(case)
