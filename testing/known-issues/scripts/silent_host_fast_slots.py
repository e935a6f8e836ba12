"""A lone node follows a chain of 200 ms slots, and is not told their length. Its host sets the tip
in each slot for 10 s, is silent for 40 s, and comes back.

Exit 1 if the consumer lacks a block. control=1 has slots of 400 ms.
"""

import random

from rigs.basics import CONTROL, FIRST, now, sleep, spans, within
from rigs.blocks import Key
from rigs.chains import send
from rigs.cluster import Node, User, main

SLOT_MS = 400 if CONTROL else 200


def slot_after(seconds):
    return FIRST + seconds * 1000 // SLOT_MS


async def case(net):
    keys = [Key(f"leader{n}") for n in range(100)]
    net.schedule(lambda slot: random.Random(slot // 4).choice(keys))
    net.genesis_ms = int(1000 * now()) - FIRST * SLOT_MS
    node = Node(net, "n0", tip="host", window_behind=300, window_ahead=32, log_limit="64MiB")
    assert await node.start()
    assert await node.set_tip(FIRST) not in (None, False)
    tail = User(node, "--from-slot", FIRST)

    silent, began = range(slot_after(10), slot_after(50)), now()
    for slot in range(FIRST, slot_after(54)):
        await sleep(began + (slot - FIRST) * SLOT_MS / 1000 - now())
        if slot not in silent:
            assert await node.set_tip(slot) not in (None, False)
        send(net, net.block(slot, sets=1), [node])

    await within(lambda: net.signed.keys() <= tail.blocks.keys(), 5)
    assert set(range(FIRST, silent.start)) <= set(tail.blocks), (
        "blocks were lost before the silence"
    )
    net.say(f"silent in {spans(silent)} |", tail.account(net.signed))
    return net.signed.keys() - tail.blocks.keys()


main(case)
