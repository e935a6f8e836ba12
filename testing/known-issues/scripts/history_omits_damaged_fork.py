"""A lone node delivers 20 blocks, of which one is a fork with no child. One bit of that block
flips on the disk.

Exit 1 if `history` leaves it out, names no gap for it, and exits 0. The control damages its
neighbour, which has a child.
"""

import signal

from rigs.basics import CONTROL, spans
from rigs.chains import lone, send_blocks
from rigs.cluster import Consumer, main
from rigs.commands import served, starts
from rigs.log_files import flip, segments


async def case(net):
    node = await lone(net, log_limit="16MiB", window_behind=8)
    tail = Consumer(node)
    slots = await send_blocks(net, node, tail, 5, sets=8)
    head = net.head
    (fork,) = await send_blocks(net, node, tail, 1, sets=8)
    net.head = head
    slots += [fork] + await send_blocks(net, node, tail, 24, sets=8)
    await node.stop(signal.SIGTERM)
    await tail.stop()
    hurt = fork + CONTROL
    mark = net.signed[hurt].sets[3].fragments[0][200:232]
    path = next(p for p in segments(node) if mark in p.read_bytes())
    flip(path, path.read_bytes().index(mark))
    assert await starts(node)
    code, out, err = await node.command("history", slots[0], slots[15])
    told = {
        s
        for e in out
        for s in (
            range(e["first_slot"], e["last_slot"] + 1) if e["event"] == "gap" else [e["slot"]]
        )
    }
    net.say(
        f"slot {hurt} is damaged. history exits {code}: blocks",
        spans(e["slot"] for e in out if e["event"] == "block"),
        "| gaps",
        [(e["first_slot"], e["last_slot"], e["reason"]) for e in out if e["event"] == "gap"],
        repr(err),
        "| fetch:",
        (await served(node, [hurt]))[1],
    )
    return code == 0 and hurt not in told


main(case)
