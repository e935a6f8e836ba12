"""A lone node with default settings logs 75 slots of 16,384 sets of 1:1, half of its window, and
is killed. Control: 32:32 sets, with as many bytes.

Exit 1 if the best of three starts takes over 1 s to listen.
"""

import os
import sys
import time

from rigs.load import OPT, Sets, bg, opt, until
from rigs.load_faults import lone, settle

shape = dict(n=512, k=32, m=32) if opt("control", 0) else dict(n=16384, k=1, m=1)
OPT["bare"] = 1
net, n = lone(lead_in=2)
slots = range(1000, 1000 + opt("slots", 75))


def go(x):
    until(net.at(x) - 1.2)
    b = Sets(net.key(x), x, poff=500, **shape)
    net.send(b, [n], net.at(x))


for t in [bg(go, x) for x in slots]:
    t.join()
settle(net, n)
blocks, took = n.metrics()["blocks_total"], []
for _ in range(3):
    n.kill()
    t = time.time()
    n.start()
    while 1:
        try:
            n.metrics()
            break
        except OSError:
            time.sleep(0.01)
    took.append((round(time.time() - t, 2), n.cpu()))
    time.sleep(0.5)
print(
    f"{blocks:.0f} blocks; (seconds to listen, CPU seconds) {took}; load {os.getloadavg()[0]:.0f}"
)
sys.exit(2 if blocks < len(slots) * 0.8 else int(min(took)[0] > 1))
