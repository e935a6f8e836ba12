"""follow.py follows a lone node. The leader of every third slot sends 1 MB of a block, and never
finishes it.

Exit 1 if follow.py grows by over half of those bytes. In the control, that leader finishes them.
"""

import sys
from pathlib import Path

from rigs.basics import CONTROL, FIRST, until
from rigs.blocks import Key, Version
from rigs.builds import CHECKOUT
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Program

SETS = 32


def heap_bytes(program):
    status = Path(f"/proc/{program.process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) << 10


async def case(net):
    keys = [Key("a"), Key("liar"), Key("b")]
    write_leaders(
        net.folder / "schedule.json", {s: keys[(s - FIRST) % 3] for s in range(FIRST + 1000)}
    )
    node = Node(net, "node", tip="host", log_limit="512MiB", owners=1)
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 30)
    path = CHECKOUT / "examples/python/follow.py"
    example = Program(net, "py", sys.executable, path, FIRST, node.data)
    head, made, sent, sizes = None, 0, 0, []
    for slot in range(FIRST, FIRST + 360, 3):
        await node.set_tip(slot + 2)
        first = Version(keys[0], slot, head, sets=1, k=1)
        lie = Version(keys[1], slot + 1, first, sets=SETS + 1, k=32)
        head = Version(keys[2], slot + 2, first, sets=1, k=1)
        for part in first.fragments(), lie.fragments(0, SETS + CONTROL), head.fragments():
            assert await node.submit(part, 20)
        made, sent = made + 2 + CONTROL, sent + len(lie.data())
        await until(lambda made=made: len(example.lines) == made, 30)
        sizes.append(heap_bytes(example))
    net.say(f"follow.py grew by {sizes[-1] - sizes[0]} bytes, and the liar sent {sent}")
    return sizes[-1] - sizes[0] > sent / 2


main(case)
