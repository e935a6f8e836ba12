"""The packaged service can't see home folders, and docs/operating.md says that `doctor` reports
such a path. Here the token's file is in one.

control=1 puts the schedule there in its place.
"""

import shutil
import subprocess
from pathlib import Path

from rigs.basics import CONTROL
from rigs.blocks import Key
from rigs.cluster import Node, main, own_chain
from rigs.commands import cli
from rigs.configs import configure


async def case(net):
    node, key = Node(net, "node"), Key("leader")
    net.schedule(lambda slot: key)
    subprocess.run(["mount", "-t", "tmpfs", "home", "/home"], check=True)
    home = Path("/home/validator")
    home.mkdir()
    token = (node.folder if CONTROL else home) / "read.token"
    token.write_text("a" * 32 + "\n")
    configure(node, **own_chain(net), api_listen=f"{node.host}:8010", api_read_token_file=token)
    if CONTROL:
        configure(node, schedule=shutil.copy(net.folder / "schedule.json", home))
    said = [
        line
        for line in (await cli(net, "doctor", "--config", node.config))[1].splitlines()
        if "/home" in line
    ]
    net.say("doctor on /home:", said)
    return not said


main(case)
