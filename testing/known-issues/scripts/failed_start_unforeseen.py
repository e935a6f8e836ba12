"""`status` must not call a restart safe that fails, nor `doctor` pass what `run` refuses.

how=api: `api-listen` is given the port of `metrics`. how=entries: another program has the port
of `entries-listen`.
how=group: `join-group` has no route. how=upstream: nobody touches a small observer, but its
upstream announces shorter slots.
how=key: an observer's own key file is emptied. control=1 makes the same change in a harmless
form.
"""

import signal
import socket
import subprocess

from rigs.basics import CONTROL, opt, sleep, until
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.commands import cli, last_said, report
from rigs.configs import configure, launch, listed


async def case(net):
    how, leader = opt("how", "api"), Key("leader")
    first, node = members = net.members(2)
    net.schedule(lambda slot: leader)
    for member in members:
        configure(member, **listed(member), metrics=f"{member.host}:9102", observers=1)
        assert await launch(member)
    if how in ("upstream", "key"):
        node = Node(net, "observer")
        configure(node, upstream=f"{first.key.text}@{first.host}:8002", memory_limit="300MiB")
        assert await launch(node), last_said(node)
    await until(node.ready, 20)
    if how == "api":
        configure(node, api_listen=f"{node.host}:{9102 + CONTROL}")
    if how == "entries":
        _holder = socket.create_server((node.host, 9999))
        configure(node, entries_listen=f"{node.host}:{9999 + CONTROL}")
    if how == "group":
        if CONTROL:
            subprocess.run(["ip", "route", "add", "239.1.1.1", "dev", "lo"], check=True)
        configure(node, join_group="239.1.1.1:9000")
    if how == "key" and not CONTROL:
        (node.data / "observer-key.json").write_text("")
    if how == "upstream":
        configure(first, slot_ms=[400, "500@3000" if CONTROL else "200@3000"])
        assert (await cli(net, "reload", "--config", first.config))[0] == 0
        await until(lambda: "@3000" in (node.data / "upstream-slot-ms").read_text(), 20)
    net.say("reload:", await cli(net, "reload", "--config", node.config))
    await sleep(2)
    risk, doctor = (
        (await report(node))["restart_risk"],
        (await cli(net, "doctor", "--config", node.config))[0],
    )
    await node.stop(signal.SIGTERM)
    doctor_after = (await cli(net, "doctor", "--config", node.config))[0]
    net.say(
        f"status says: {risk or 'safe to restart'}. doctor exits {doctor} beside the node, "
        f"and {doctor_after} once it has stopped"
    )
    starts = await launch(node, patience=40)
    net.say("it starts" if starts else f"the start exits {node.process.poll()}: {last_said(node)}")
    assert starts or not CONTROL
    return not starts and (not risk or doctor_after == 0)


main(case)
