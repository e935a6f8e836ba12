"""A lying leader makes one slot take about 250 MB of the log. It needs a disk whose syncs take
under 1 ms, so it mounts a tmpfs.

Input: a lone node with default memory. One slot has 16,384 sets of 4:4.

1. Two fragments of each set come. Incomplete sets of the leader's other slots then make the
node drop them, which logs those fragments.

2. The sets come whole, 1.2 ms apart, so each has a commit of its own, of 8 KiB.

3. One fragment of a second version of each set comes, 1.2 ms apart. Each `conflict` has a
commit of 4 KiB.

Right: the slot takes at most 200 MB of the log (docs/internals/storage.md, "Size"). The script
counts the log's 4 KiB blocks that are not zero, less 8 KiB for each event of another slot.
control=1: steps 1 and 3 are left out.
"""

import atexit
import collections
import ctypes
import os
import subprocess
import sys
import time

from rigs.load import LIAR, D, L, N, Net, Sets, each, events, opt

slot, others, control = 1000, [992, 993, 994, 995], opt("control", 0)
first, rival = Sets(LIAR, slot, 16384, 4, 4), Sets(LIAR, slot, 16384, 4, 4, frm=4, keep=1, seed=1)
fillers = each(
    lambda other: Sets(LIAR, other, 900, 67, 67, first=67, end=False, frm=67, keep=66), others
)
net = Net(lead_in=5, bad=[slot, *others], args=["--log-limit", "1GiB"])
node = net.nodes[0]
os.mkdir(node.dir)
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", node.dir])
atexit.register(subprocess.call, ["umount", "-l", node.dir])
net.up()


def send(sets, places, times):
    L.send_plan(
        sets.buf,
        (ctypes.c_int * len(places))(*places),
        (D * len(places))(*times),
        N(len(places)),
        *net.dest([node]),
        D(time.time()),
    )


if not control:
    send(
        first,
        [8 * n + at for n in range(first.n) for at in (3, 4)],
        [j / 60_000 for j in range(2 * first.n)],
    )
    for filler in fillers:
        send(filler, range(filler.count), [j / 100_000 for j in range(filler.count)])
send(
    first,
    [8 * n + at for n in range(first.n) for at in range(4, 8)],
    [j // 4 * 0.0012 for j in range(4 * first.n)],
)
if not control:
    send(rival, range(rival.n), [j * 0.0012 for j in range(rival.n)])
time.sleep(1)
seen = list(events(node.tails[0]))
own = collections.Counter(e["event"] for e in seen if e.get("slot") == slot)
assert own["block"], own
zero, used = bytes(4096), 0
for name in os.listdir(node.dir + "/log"):
    with open(f"{node.dir}/log/{name}", "rb") as file:
        used += sum(4096 for block in iter(lambda: file.read(4096), b"") if block != zero)
taken = used - 8192 * (len(seen) - own.total())
print(
    f"the slot's events: {dict(own)}; others: {len(seen) - own.total()}; the log uses "
    f"{used / 1e6:.0f} MB, and the slot at least {taken / 1e6:.0f} MB"
)
sys.exit(int(taken > 200_000_000))
