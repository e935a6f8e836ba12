"""No liar and no fault. A lone node with default settings on four cores gets honest blocks at full
load in k:k sets (k=2 or 4): all data, then all parity, with 10% lost. Control: each set in one
piece.

Exit 1 if a block is lost or p99 passes 50 ms. Needs 8 cores.
"""

import random
import sys

from rigs.load import OPT, opt
from rigs.load_faults import chain, facts, lone, planned, settle, verdict

R, k = random.Random(1), opt("k", 2)
sets = opt("sets", {2: 16384, 4: 9500}[k])
blocks = chain(range(1000, 1000 + opt("n", 12)), sets, k=k, m=k)
order = []
for i in range(sets):
    ps = [q for q in range(2 * k) if R.random() > 0.1]
    order += [(i, q) for q in (ps if len(ps) >= k else range(2 * k))]
if not opt("control", 0):
    order.sort(key=lambda it: it[1] >= k)
send = planned(blocks, [(0.4 * j / len(order), i, q) for j, (i, q) in enumerate(order)])
OPT["bare"] = 1
net, n = lone(lead_in=2)
send(net, n)
cpu = n.cpu()
settle(net, n)
r = net.check(n.tails[0])
print(sys.argv[2:], r, facts(net, n), f"cores={cpu / len(blocks) / 0.4:.1f}")
verdict(net, r.bad or r.missing or r.p99 > 50)
