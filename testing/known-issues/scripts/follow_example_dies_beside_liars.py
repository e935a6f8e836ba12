"""follow.py follows a lone node. The leader of every third slot signs sets that conflict in several
ways.

Exit 1 if follow.py ends, or lacks an honest block. In the control, that leader skips its slots.
"""

import collections
import sys

from rigs.basics import CONTROL, FIRST, opt, sleep, until, within
from rigs.blocks import Key, Version, any_set
from rigs.builds import CHECKOUT
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Program, Reader


async def case(net):
    keys, count = [Key("liar"), Key("a"), Key("b")], opt("slots", 24000)
    write_leaders(
        net.folder / "schedule.json", {s: keys[s % 3] for s in range(FIRST + count + 1000)}
    )
    node = Node(net, "node", tip="host", log_limit="512MiB", owners=1)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 30)
    example = Program(
        net,
        "py",
        sys.executable,
        opt("example", str(CHECKOUT / "examples/python/follow.py")),
        FIRST,
        node.data,
    )
    command, head, made = Reader(node, "follow", "--from-slot", FIRST), None, 0
    for first in range(FIRST, FIRST + count, 60):
        await node.set_tip(first + 59)
        honest = []
        for slot in range(first, first + 60):
            if slot % 3:
                honest += (head := Version(keys[slot % 3], slot, head, sets=1, k=1)).fragments()
                made += 1
            elif not CONTROL:
                # index, first parity index, parent offset, end marker
                for at, parity, offset, last in [
                    (0, 0, 1, 0),
                    (0, 0, 1, 0),
                    (10, 10, 1, 0),
                    (11, 11, 1, 0),
                    (20, 20, 1, 0),
                    (22, 22, 1, 0),
                    (30, 30, 1, 0),
                    (40, 30, 1, 0),
                    (50, 50, 1, 1),
                    (60, 60, 1, 0),
                ]:
                    one = any_set(keys[0], slot, 2, 1, at, parity, head.id, offset, last)
                    net.send(one.data + one.parity, [node])
        assert await node.submit(honest, 20)
        await within(lambda: len(example.lines) >= made or example.code is not None, 20)
        if example.code is not None:
            break
    await sleep(2)
    net.say(
        f"after {first + 60 - FIRST} slots and {made} blocks:",
        f"follow.py has {len(example.lines)}, exit {example.code}:",
        example.errors()[-300:],
    )
    net.say(
        "keelway follow has",
        len(command.blocks()),
        dict(collections.Counter(e["kind"] for e in command.lines if "kind" in e)),
    )
    return example.code is not None or len(example.lines) != made


main(case)
