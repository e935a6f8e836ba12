"""A follower reads slowly, and each block reaches its node just after its child.

Exit 1 if it is told that a block is `missing` or `unlogged` which the log took within 1 s of its
child, and keeps. In the control the blocks come in order.
"""

import asyncio
import json
import signal
import subprocess

from rigs.basics import CONTROL, spans, until
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main


async def case(net):
    leaders(net)
    node, first = Node(net, "node", log_limit="256MiB"), net.tip() - 40
    opening, *blocks = [net.block(first + i, sets=12, k=32) for i in range(41)]
    await net.start([node])
    tail = Consumer(node)
    words = "follow", "--json", "--data-dir", node.data, "--from-slot", str(first)
    follower = await asyncio.create_subprocess_exec(net.binary, *words, stdout=subprocess.PIPE)
    assert await node.submit([it for one in opening.sets for it in one.fragments], 20)
    while json.loads(await asyncio.wait_for(follower.stdout.readline(), 30))["event"] != "block":
        pass
    follower.send_signal(signal.SIGSTOP)
    for place in range(len(blocks)):
        block = blocks[place if CONTROL else place ^ 3]
        assert await node.submit([it for one in block.sets for it in one.fragments], 20)
        await until(lambda: block.slot in tail.blocks, 20)
    follower.send_signal(signal.SIGCONT)
    given, missing = {}, set()
    while len(given) < len(blocks):
        event = json.loads(await asyncio.wait_for(follower.stdout.readline(), 30))
        if event["event"] == "block":
            given[event["slot"]] = event.get("unlogged")
        if event["event"] == "missing":
            at = [tail.blocks[event["slot"] + i]["unix_us"] for i in (0, 1)]
            missing |= {event["slot"]} if at[0] < at[1] + 10**6 else set()
    unlogged = [slot for slot, is_unlogged in given.items() if is_unlogged]
    net.say("all are logged; called unlogged:", spans(unlogged), "; missing:", spans(missing))
    return unlogged or missing


main(case)
