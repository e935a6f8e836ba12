"""A member leads 16 seats by `SubmitFragments`, until its heap could have grown to near its
`memory-limit`. Then its disk hangs for 5 s, and the host goes on submitting.

Exit 1 if the node passes the limit. With control=1, the disk does not hang.
"""

import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

from rigs.basics import CONTROL
from rigs.disks import FreezingDisk
from rigs.load import Api, Net, Sets, opt

FIRST, SEATS, LIMIT, SLOTS = 20_000, 16, opt("memory", 350), opt("slots", 3500)

net = Net(cluster=True, first=FIRST // SEATS + 20, epoch=30_000, lead_in=0)
net.args += ["--proposers", str(SEATS), "--log-limit", "1GiB", "--window-ahead", "4000"]
net.args += ["--memory-limit", f"{LIMIT}MiB", "--window-behind", "1400"]
node = net.nodes[0]
place = SimpleNamespace(folder=Path(net.dir), process=None)


def submit(api, slot, sets):
    block = Sets(node.key, slot, sets, poff=SEATS)
    fragments = map(block.frag, range(block.count))
    request = b"".join(bytes([10, len(f) & 127 | 128, len(f) >> 7]) + f for f in fragments)
    assert api.call("SubmitFragments", request)


with FreezingDisk(place, 1400) as disk:
    node.dir = str(place.data)
    net.up()
    place.process, api, slots = node.p, Api(node.sock), iter(range(FIRST, FIRST + 4200))
    while node.rss() < LIMIT * 7 / 8 and (slot := next(slots)) < FIRST + SLOTS:
        submit(api, slot, 3)
    before, end = node.rss(), time.monotonic() + 5
    if not CONTROL:
        disk.hang()
        threading.Timer(5, disk.thaw).start()
    while time.monotonic() < end and (slot := next(slots, None)):
        submit(api, slot, 40)
    peak = node.rss()
print(f"the peak was {before:.0f} MiB before the hang, and {peak:.0f} after it, of {LIMIT}")
sys.exit(int(peak > LIMIT))
