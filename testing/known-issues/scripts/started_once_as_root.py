"""A member runs as a service user. how=run: it is once run as root for 26 s. how=restore: root puts
the log's files back, so that the user can read them but not write. The operator then hands back
each file that a refused start names, until the node starts.

Exit 1 if `doctor` passes a folder on which the node then stops, or does not start. control=1 hands
every file back.
"""

import os
import re
import shutil
import signal

from rigs.basics import CHAIN, CONTROL, opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main
from rigs.commands import starts
from rigs.overrides import Own

USER = 54321


def as_user(net):
    program, script = shutil.copy(net.binary, net.folder / "program"), net.folder / "as-user"
    script.write_text(
        f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --clear-groups {program} "$@"\n'
    )
    script.chmod(0o755)
    return Own(net, str(script))


def hand_back(node):
    for path in node.folder, *node.folder.rglob("*"):
        os.chown(path, USER, USER)


async def doctor_passes(net, node):
    code, report, said = await node.command(
        "doctor",
        f"--listen={node.host}:8002",
        f"--schedule={net.folder / 'schedule.json'}",
        f"--chain-version={CHAIN}",
        f"--genesis-unix-ms={net.genesis_ms}",
        "--log-limit=32MiB",
    )
    assert report, said
    net.say("doctor exits", code, [it["detail"] for it in report if it["level"] == "fail"])
    return code == 0


async def case(net):
    net.flags = dict(window_behind=8, log_limit="32MiB", owners=1)
    node, *_ = nodes = net.members(3)
    leaders(net, 4)
    net.folder.chmod(0o755)
    node.key.write(node.folder / "key.json")
    hand_back(node)
    node.net = service = as_user(net)
    await net.start(nodes)
    chain(net, nodes, sets=8, k=32)
    Consumer(node)
    await sleep(2)
    await node.stop(signal.SIGTERM)

    if opt("how", "run") == "run":
        node.net = net
        await net.start([node])
        await sleep(26)
        await node.stop(signal.SIGTERM)
        node.net = service
    else:
        for path in (node.data / "log").iterdir():
            os.chown(path, 0, USER)
    if CONTROL:
        hand_back(node)

    for _ in range(40):
        passed = await doctor_passes(net, node)
        if await starts(node):
            break
        if passed:
            return True
        refusal = (node.folder / "log").read_text().splitlines()[-1]
        os.chown(re.search(re.escape(str(node.data)) + r"[\w/.]*", refusal)[0], USER, USER)
    return passed and await within(lambda: node.process.poll() is not None, 45)


main(case)
