"""A lone node with default settings on four cores gets honest 10 MB blocks of 32:32 sets. Liars who
lead a third of the slots send one fragment of each of their 1:1 sets, at 235,000 packets a second.
Control: they send none.

Exit 1 if an honest block is lost or its p99 passes 50 ms. Needs 6 cores.
"""

import sys

from rigs.load import LIAR, OPT, D, L, N, Sets, bg, each, opt, third
from rigs.load_faults import chain, facts, lone, planned, raw, settle, verdict

count, rate, k = 5, opt("rate", 235000), opt("k", 1)
bad, sets = third(range(880, 1000))[-36:], int(rate * count * 0.4 / 36 / k)
flood = b"".join(each(lambda x: raw(Sets(LIAR, x, sets, k, 1, frm=1, keep=k, poff=500)), bad))
blocks = chain(range(1000, 1000 + count), 324)
send = planned(blocks, [(0.4 * i / 324, i, q) for i in range(324) for q in range(6, 64)], senders=1)
OPT["bare"] = 1
net, n = lone(bad=bad, lead_in=2)
if not opt("control", 0):
    packets = N(len(flood) // 1228)
    bg(L.blast, flood, packets, packets, *net.dest([n]), D(net.at(1000)), D(rate))
send(net, n)
settle(net, n)
r = net.check(n.tails[0])
print(sys.argv[2:], r, facts(net, n))
verdict(net, r.bad or r.missing or r.p99 > 50)
