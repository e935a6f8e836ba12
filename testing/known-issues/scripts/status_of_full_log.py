"""A lone node with a log of 2 MiB takes 250 kB a slot. Status must not show more bytes than the
limit, nor name as "the oldest event kept" one that an earlier `too_old` has called trimmed
(keelway.proto, LogStatus). Control: a log of 128 MiB.
"""

import re

from rigs.api import fields
from rigs.basics import opt
from rigs.blocks import Key
from rigs.cluster import Node, main


async def case(net):
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda slot: keys[slot % 4])
    node = Node(net, "n", window_behind=8, log_limit="128MiB" if opt("control", 0) else "2MiB")
    await net.start([node])
    first = net.tip() + 1
    over, stale = [], []
    for slot in range(first, first + 60):
        await net.at(slot)
        block = net.block(slot, sets=16)
        net.send([f for one in block.sets for f in one.fragments[:17]], [node])
        for _ in range(20):
            log = fields((await node.status())[27])
            over += [log[2] - log[3]] * (log[2] > log[3])
        if slot % 10 == 0 and not opt("control", 0):
            named = re.search(
                r"oldest event is (\d+)",
                (await node.command("tail", "--from-slot", first, patience=0.2))[2],
            )
            log = fields((await node.status())[27])
            if named and log[4] + 20 < int(named[1]):
                stale.append((log[4], int(named[1])))
    net.say(
        f"over the limit in {len(over)} of 1200 answers, by up to {max(over, default=0)} "
        f"bytes; oldest event by status and by an earlier refusal: {stale}"
    )
    return over or stale


main(case)
