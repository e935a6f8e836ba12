"""A node delivers 40 blocks of 0.2 MB, and stops cleanly. It is started with `log-limit` lowered
from 64 MiB to 2 MiB, and goes on for ten slots.

Exit 1 if `keelway slot` then says that one of the 40 is `open`. The control keeps its limit.
"""

import collections
import signal

from rigs.basics import opt, spans
from rigs.blocks import Key
from rigs.chains import send_blocks
from rigs.cluster import Consumer, Node, main


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    await net.start([node])
    tail = Consumer(node)
    slots = await send_blocks(net, node, tail, 40, sets=12)
    await node.stop(signal.SIGTERM)
    assert await node.start(log_limit="64MiB" if opt("control", 0) else "2MiB")
    await send_blocks(net, node, tail, 10, sets=1)
    await node.stop(signal.SIGTERM)
    verdicts = collections.defaultdict(list)
    for slot in slots:
        verdicts[(await node.command("slot", slot))[1][0]["verdict"]].append(slot)
    net.say({verdict: spans(of) for verdict, of in verdicts.items()})
    return "open" in verdicts


main(case)
