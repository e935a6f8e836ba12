"""An epoch's file is damaged while the node runs. The host gives the epoch again and gets Ok,
but nothing is written, so a restart loses it.

how=flip|delete. control=1: the file is left alone.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, sleep, until
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.epochs import SMALL, Chain
from rigs.log_files import flip


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(12)])
    node = Node(net, "lone", schedule=None, **SMALL)
    assert await node.start() and await chain.set_epoch(node, 5)
    await until(node.ready, 30)
    path = node.data / "epochs" / "5000.host"
    if not CONTROL and opt("how", "flip") == "delete":
        path.unlink()
    elif not CONTROL:
        flip(path, 100)

    def verify():
        done = subprocess.run(
            [net.binary, "log", "verify", "--data-dir", node.data], capture_output=True, text=True
        )
        net.say(
            "log verify:",
            done.returncode,
            [
                line.replace(str(net.folder), "")
                for line in (done.stdout + done.stderr).splitlines()
                if "epoch" in line.replace(str(net.folder), "")
            ],
        )

    verify()
    answer = await chain.set_epoch(node, 5)
    net.say("SetEpoch again:", "Ok" if answer else answer)
    verify()
    if not answer:
        return False
    await node.stop(signal.SIGTERM)
    assert await node.start()
    await until(node.ready, 30)
    consumer = Consumer(node, "--from-slot", chain.tip())
    feed = chain.feed([node])
    await sleep(4)
    feed.cancel()
    await sleep(1)
    net.say("after a restart:", consumer.account(net.signed))
    return set(net.signed) - set(consumer.blocks)


main(case)
