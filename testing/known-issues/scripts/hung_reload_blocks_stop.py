"""A node reads its schedule from a named pipe at its start. A reload then waits on that file, as
it would on a hung network mount. The node gets SIGTERM. It must stop cleanly, with a `drop` for
its incomplete set. by=start: the start itself waits on the file. Control: no reload.

Options: by=signal|command|start
"""

import asyncio
import os
import signal
import subprocess

from rigs.basics import opt, sleep, within
from rigs.blocks import Key
from rigs.chains import give
from rigs.cluster import Node, User, main
from rigs.commands import cli


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    pipe = net.folder / "pipe.json"
    os.mkfifo(pipe)
    if opt("by", "") == "start" and not opt("control", 0):
        node = Node(net, "n0", schedule=pipe, log_limit="64MiB")
        asyncio.ensure_future(node.start())
        await sleep(2)
        node.process.terminate()
        node.process.send_signal(signal.SIGINT)
        await within(lambda: node.process.poll() is not None, 30)
        net.say("exit code", node.process.poll())
        return node.process.poll() is None
    subprocess.Popen(["cp", net.folder / "schedule.json", pipe])
    node = Node(net, "n0", schedule=pipe, log_limit="64MiB")
    await net.start([node])
    user = User(node)
    if not opt("control", 0):
        if opt("by", "signal") == "signal":
            node.process.send_signal(signal.SIGHUP)
        else:
            net.say("reload exits", await cli(net, "reload", "--data-dir", node.data, patience=3))
    await sleep(1)
    await give(net, net.block(net.tip()), node)
    net.say(
        "blocks still come:",
        await within(lambda: bool(user.blocks), 3),
        "| ready:",
        await node.ready(),
    )
    net.send(net.block(net.head.slot + 1).sets[0].fragments[:3], [node])
    await sleep(0.2)
    node.process.send_signal(signal.SIGTERM)
    await sleep(1)
    node.process.send_signal(signal.SIGINT)
    has_ended = await within(lambda: node.process.poll() is not None, 30)
    net.say(
        (
            f"exit code {node.process.poll()}; the API answers: {bool(await node.status())}; "
            f"drops: {sum(e['event'] == 'drop' for e in user.events)}; last line:"
        ),
        (node.folder / "log").read_text().splitlines()[-1][-150:],
    )
    return not has_ended


main(case)
