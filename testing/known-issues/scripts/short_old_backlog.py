"""A member's link is as fast as its `upload` says. It is down for a few large blocks and then
`quiet` tiny ones, so the large ones are just in the older half of the window when it returns.
The window leaves ample time. Exit 1 if the lone node behind `forward-to` lacks one of them.
Options: blocks=4 sets=60 quiet=80 window=150     control=1: quiet=10, in the newer half.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import chain, leaders, send_next
from rigs.cluster import Consumer, Node, light, listing, main

UPLOAD = opt("upload", "20Mbit")


async def case(net):
    light(net)
    net.flags |= dict(log_limit="256MiB", window_behind=opt("window", 150))
    leaders(net)
    source, member = net.members(2)
    listing(net, [(source, "100 upload=10Gbit"), (member, f"100 upload={UPLOAD}")])
    lone = Node(net, "lone", peers=None, identity=None)
    lone.host = "10.9.0.1"
    subprocess.run(["ip", "address", "add", lone.host, "dev", "lo"], check=True)
    member.flags["forward_to"] = f"{lone.host}:8002"
    await net.start([source, member, lone])
    own, behind = Consumer(member), Consumer(lone)
    await send_next(net, [source, member], 2)
    await until(lambda: net.head.slot in behind.blocks, 30)
    await member.stop(signal.SIGTERM)
    await send_next(net, [source], opt("blocks", 4), sets=opt("sets", 60))
    owed = set(list(net.signed)[2:])
    chain(net, [source, member])
    await net.at(max(owed) + (10 if CONTROL else opt("quiet", 80)))
    net.throttle([lone], UPLOAD)
    await net.start([member])
    await until(lambda: owed <= set(own.blocks), 60)
    net.say("the member has caught up;", behind.account(owed))
    has_all = await within(lambda: owed <= set(behind.blocks), opt("wait", 30))
    net.say(behind.account(owed), "; the oldest is", net.tip() - min(owed), "slots old")
    return not has_all


main(case)
