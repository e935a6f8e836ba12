"""`Events::fill_gaps`, called on a subscription that has begun, must give a gap for what is
trimmed, as any fill does.

control=1: it is called before the first event.
"""

import signal
import subprocess
from pathlib import Path

from rigs.basics import CONTROL, sleep, within
from rigs.builds import program
from rigs.cluster import Node, light, main

PROGRAM = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    light(net)
    node = Node(net, "node", log_limit="4MiB")
    net.schedule(lambda slot: node.key)
    await net.start([node])
    out, first = net.folder / "out", net.tip() - 140
    words = [node.data, str(first), "0" if CONTROL else "1"]
    await node.set_root(first - 1)
    client = subprocess.Popen([PROGRAM, *words], stdout=out.open("w"))
    await sleep(2)
    client.send_signal(signal.SIGSTOP)
    for slot in range(first, first + 140):
        for one in net.block(slot, sets=3, k=32).sets:
            assert await node.submit(one.fragments)
    await sleep(1)
    client.send_signal(signal.SIGCONT)
    went_on = await within(lambda: net.head.id in out.read_text(), 15)
    net.say("got the last block:", went_on, "exit code:", client.poll())
    return not went_on


main(case)
