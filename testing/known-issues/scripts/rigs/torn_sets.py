"""Sets that a power cut tears."""

import os
import random

from rigs.basics import CONTROL, sleep, within
from rigs.chains import send_next
from rigs.commands import verify
from rigs.log_files import mark_of, segments


class Forking:
    """Gives the same bytes in each run for the first sets, and others after them."""

    def __init__(self, shared):
        self.left, self.same = shared, random.Random(1)

    def randbytes(self, count):
        self.left -= 1
        return (self.same if self.left >= 0 else random).randbytes(count)


def torn_count(node):
    return verify(node).stdout.count("being written at a crash")


async def tear(node, one, others=(), always=False):
    """Sends the set, and leaves the node down as a power cut during that set's commit does: one
    sector of it never reached the disk. A control tears nothing, unless `always`."""

    def place():
        for path in segments(node)[-2:]:
            if (at := path.read_bytes().rfind(mark_of(one))) >= 0:
                return path, at

    node.net.send(one.fragments, [node, *others])
    path, at = await within(place, 5)
    await sleep(0.03)
    await node.stop()
    if CONTROL and not always:
        return
    with path.open("r+b") as file:
        file.seek(at)
        file.write(bytes(16))
        file.flush()
        os.fsync(file.fileno())
    assert torn_count(node), "the commit had been sealed"


async def wrap_log(net, nodes):
    """Sends blocks until the first node's log writes to reused files."""
    while int(segments(nodes[0])[0].stem) < 4:
        await send_next(net, nodes, 1, sets=60)
