"""A lone node behind a member's `forward-to`, on a link with no limit, must get every block.

  how=window  the member is down for a busy stretch, and catches up while the chain is quiet
  how=kill    it is killed and started again, 2 s after it has caught up
  how=term    the same with a clean stop
control=1: its listed upload is 10Gbit, and not 20Mbit.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import chain, leaders, send_next
from rigs.cluster import Consumer, Node, light, listing, main

HOW, UPLOAD = opt("how", "window"), "10Gbit" if CONTROL else opt("upload", "20Mbit")
BLOCKS = opt("blocks", 60 if HOW == "window" else 20)
COPIES = opt("copies", 4 if HOW == "window" else 1)


async def case(net):
    light(net)
    net.flags["log_limit"] = "256MiB"
    leaders(net)
    source, member = net.members(2)
    listing(net, [(source, "100 upload=10Gbit"), (member, f"100 upload={UPLOAD}")])
    lone = Node(net, "lone", peers=None, identity=None)
    hosts = [f"10.9.0.{n + 1}" for n in range(COPIES)]
    for host in hosts:
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)
    lone.host, member.flags["forward_to"] = hosts[0], [f"{it}:8002" for it in hosts]
    await net.start([source, member, lone])
    tail, own, behind = Consumer(source), Consumer(member), Consumer(lone)
    await send_next(net, [source, member], 2)
    await until(lambda: net.head.slot in behind.blocks, 30)
    await member.stop(signal.SIGTERM)
    await send_next(net, [source], BLOCKS, sets=20)
    await until(lambda: net.head.slot in tail.blocks, 30)
    owed = set(list(net.signed)[2:])
    chain(net, [source, member], **({"sets": 20} if opt("busy", 0) else {}))
    await net.start([member])
    await until(lambda: owed <= set(own.blocks), 60)
    net.say("the member has caught up;", behind.account(owed))
    if HOW != "window":
        await within(lambda: owed <= set(behind.blocks), 2)
        await member.stop(signal.SIGKILL if HOW == "kill" else signal.SIGTERM)
        await net.start([member])
    has_all = await within(lambda: owed <= set(behind.blocks), 90 if HOW == "window" else 30)
    ages = [behind.blocks[it]["at"] - net.start_of(it) for it in owed & set(behind.blocks)]
    net.say(behind.account(owed), f"oldest came after {max(ages, default=0):.0f} s")
    return not has_all


main(case)
