"""A node logs 36 blocks in about eight segments, and stops cleanly. One bit flips in the
checkpoint of the middle segment (what=head: in that segment's first commit head), long before
the window. No set, event or index is touched. The node starts.

Exit 1 if a consumer that had every event can't resume from its cursor, or if a block that lies
wholly in other segments can't be fetched. The control flips one bit of a set in the same
segment.

Options: what=checkpoint|head
"""

import signal

from rigs.basics import opt, spans, within
from rigs.blocks import Key
from rigs.chains import send_blocks
from rigs.cluster import Consumer, Node, main
from rigs.commands import served, starts
from rigs.log_files import commits, flip, segments


async def case(net):
    node = Node(net, "node", log_limit="16MiB", window_behind=8)
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    await net.start([node])
    tail = Consumer(node)
    slots = await send_blocks(net, node, tail, 36, sets=12)
    await node.stop(signal.SIGTERM)
    await tail.stop()
    used = [path for path in segments(node) if commits(path)[0]]
    path = used[len(used) // 2]
    found, data = commits(path)[0], path.read_bytes()
    assert len(used) >= 6
    elsewhere = [
        slot
        for slot in slots
        if not any(one.fragments[0][200:232] in data for one in net.signed[slot].sets)
    ]
    if opt("control", 0):
        flip(
            path,
            next(blob + 500 for _, records in found for _, _, blob, size in records if size > 9000),
        )
    else:
        flip(path, dict(checkpoint=found[0][1][0][2] + 3, head=2)[opt("what", "checkpoint")])
    if not await starts(node):
        return True
    resumed = Consumer(node, "--cursor", tail.events[-1]["cursor"], name="resumed")
    got, said = await served(node, elsewhere)
    await net.at(slot := net.tip() + 1)
    net.send(net.block(slot, sets=1).sets[0].fragments, [node])
    goes_on = await within(lambda: slot in resumed.blocks, 3)
    net.say(
        f"one bit of {path.name}, of {len(used)} segments. The consumer goes on: {goes_on}",
        *[it[3].replace(str(node.folder), "").strip() for it in resumed.exits],
    )
    net.say(
        (
            f"of {len(elsewhere)} blocks with no byte in that segment, fetch refuses "
            f"{len(elsewhere) - len(got)}: {spans(set(elsewhere) - set(got))}"
        ),
        said,
    )
    return not goes_on or got != elsewhere


main(case)
