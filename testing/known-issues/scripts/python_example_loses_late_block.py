"""Examples/python/read_blocks.py gets a logged `gap` for a block whose only holder is down, and is
killed between two blocks. The holder comes back, and the node gets the block as `late`. Before
the example starts again, the node trims that event (or is wiped).

Exit 1 if the database lacks a block that History gives. In the control the holder is never
down.

Options: how=trim|wipe
"""

import sqlite3
import subprocess
import sys

from rigs.basics import opt, sleep, spans, until, within
from rigs.blocks import Key
from rigs.builds import CHECKOUT
from rigs.chains import give
from rigs.cluster import main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB")
    nodes = net.members(3)
    node, other, holder = nodes
    keys, how = [Key(x) for x in "abc"], opt("how", "trim")
    if how == "trim":
        node.flags["log_limit"] = "4MiB"
    net.schedule(lambda slot: keys[slot % 3])
    await net.start(nodes)
    database = net.folder / "blocks.db"

    def start():
        return subprocess.Popen(
            [sys.executable, CHECKOUT / "examples/python/read_blocks.py", node.data, database],
            stdout=(net.folder / "out").open("a"),
        )

    def rows(table):
        try:
            return {
                slot for (slot,) in sqlite3.connect(database).execute(f"SELECT slot FROM {table}")
            }
        except sqlite3.OperationalError:
            return set()

    reader = start()
    await sleep(3)
    first = net.tip() + 1
    rare = first + 4
    for slot in range(first, first + 105):
        await net.at(slot)
        block = net.block(slot, sets=6 if slot > first + 50 else 1)
        if slot == rare and not opt("control", 0):
            net.cut([holder], [node, other])
        await give(net, block, *([holder] if slot == rare else nodes))
        if slot == first + 30:
            await until(lambda: slot in rows("blocks"), 20)
            reader.kill()
            assert not rows("ranges")
            net.heal()
        if slot == first + 85 and how == "wipe":
            await node.stop()
            node.wipe()
            await net.start([node])
        if slot == first + 100:
            reader = start()
    await within(lambda: set(net.signed) <= rows("blocks"), 40)
    assert reader.poll() is None and slot in rows("blocks")
    lacking = set(net.signed) - rows("blocks")
    code, lines, _ = await node.command("history", first, slot)
    assert code == 0 and len(lines) == len(net.signed)
    net.say(
        "it printed:",
        [
            line
            for line in (net.folder / "out").read_text().splitlines()
            if not line.startswith("block")
        ],
    )
    net.say(f"History gives all {len(lines)} blocks. The database lacks: {spans(lacking)}")
    return lacking


main(case)
