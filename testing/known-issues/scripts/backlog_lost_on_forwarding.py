"""A lone node behind a member's `forward-to` must get every block.

  how=link   the member is down for a while, and catches up. Its link is as fast as its upload says
  how=pause  the member is paused for 2.5 s while fragments wait in its relay's queue
control=1: the link has no limit, or the queue is empty at the pause.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.chains import leaders, send_next
from rigs.cluster import Consumer, Node, light, listing, main

PAUSES = opt("how", "link") == "pause"
UPLOAD = "10Gbit" if CONTROL else "1Mbit" if PAUSES else "20Mbit"


async def case(net):
    light(net)
    leaders(net)
    source, member = net.members(2)
    listing(net, [(it, f"100 upload={UPLOAD}") for it in (source, member)])
    lone = Node(net, "lone", peers=None, identity=None)
    # A loopback address would take no upload.
    lone.host = "10.9.0.1"
    subprocess.run(["ip", "address", "add", lone.host, "dev", "lo"], check=True)
    member.flags["forward_to"] = f"{lone.host}:8002"
    await net.start([source, member, lone])
    fed = member if PAUSES else source
    tail, behind = Consumer(fed), Consumer(lone)
    if not PAUSES:
        await member.stop(signal.SIGTERM)
    for _ in range(2 if PAUSES else 8):
        await send_next(net, [fed], 1, sets=20)
        await until(lambda: net.head.slot in tail.blocks, 30)
    if PAUSES:
        await until(lambda: not CONTROL or net.head.slot in behind.blocks, 30)
        member.pause()
        await sleep(2.5)
        member.resume()
    else:
        net.throttle([lone], None if CONTROL else UPLOAD)
        await net.start([member])
    has_all = await within(lambda: set(behind.blocks) == set(net.signed), 25)
    net.say(behind.account(net.signed))
    return not has_all


main(case)
