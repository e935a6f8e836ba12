"""A member leads 16 seats by `SubmitFragments`, with blocks of 300 kB.

Exit 1 if it grows by over 32 kB for each slot of its window. The manual says about 4.
With control=1, the same blocks come by UDP.
"""

import sys
import time

from rigs.basics import CONTROL
from rigs.forgers import slots_with
from rigs.load import Api, Net, Sets, opt, until

FIRST, SEATS, SETS, WARM, SLOTS = 20_000, 16, 10, 500, opt("slots", 1500)

net = Net(cluster=True, first=FIRST // SEATS + 20, epoch=30_000, lead_in=0)
net.args += ["--proposers", str(SEATS), "--log-limit", "1GiB", "--window-ahead", "3000"]
net.up()
node = net.nodes[0]
api, begin = Api(node.sock), time.time()
for slot in range(FIRST, FIRST + WARM + SLOTS):
    if slot == FIRST + WARM:
        before = node.rss()
    block = Sets(node.key, slot, SETS, poff=SEATS)
    until(begin + (slot - FIRST) / 160)
    if CONTROL:
        net.send(block, [node], dur=0.002)
    else:
        fragments = map(block.frag, range(block.count))
        request = b"".join(bytes([10, len(f) & 127 | 128, len(f) >> 7]) + f for f in fragments)
        assert api.call("SubmitFragments", request)
assert slot in slots_with(node, "block", [slot], 20)
each = (node.rss() - before) * 1024 / SLOTS
print(f"from {before:.0f} to {node.rss():.0f} MiB: {each:.0f} kB for each slot")
sys.exit(int(each > 32))
