"""`reload` writes to a closed standard output, and a refused `set-identity` to a closed standard
error.

Exit 1 if either aborts. control=1 leaves the pipes open.
"""

import os
import signal
import subprocess

from rigs.basics import opt
from rigs.blocks import Key
from rigs.cluster import Node, main


async def case(net):
    net.flags = dict(log_limit="64MiB")
    node, key = Node(net, "a"), Key("leader")
    net.schedule(lambda slot: key)
    await net.start([node])
    codes = {}
    for words, output in [
        (["reload"], "stdout"),
        (["set-identity", key.write(net.folder / "key.json")], "stderr"),
    ]:
        reader, writer = os.pipe()
        if not opt("control", 0):
            os.close(reader)
        codes[words[0]] = subprocess.run(
            [net.binary, *words, "--data-dir", node.data],
            **dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) | {output: writer},
        ).returncode
    net.say(codes)
    return -signal.SIGABRT in codes.values()


main(case)
