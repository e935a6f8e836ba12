"""The Rust client's `submit_fragments` is given a 600 kB block (1,280 fragments, 1.6 MB) whose
last fragment is damaged.

Exit 1 if it answers `invalid` and the node has taken part of the block all the same. The
control's block has 300 kB.
"""

import subprocess
from pathlib import Path

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.builds import program
from rigs.cluster import Consumer, Node, main

HOST = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    key, node = Key("a"), Node(net, "n", log_limit="64MiB")
    net.schedule(lambda slot: key)
    await net.start([node])
    tail = Consumer(node)
    answer = subprocess.check_output(
        [
            HOST,
            node.data,
            key.write(net.folder / "key"),
            str(net.tip()),
            "300000" if opt("control", 0) else "600000",
        ],
        text=True,
        timeout=20,
    )
    assert "Invalid" in answer, answer
    await sleep(1)
    net.say(answer.strip(), "| ranges delivered:", len(tail.events))
    return tail.events


main(case)
