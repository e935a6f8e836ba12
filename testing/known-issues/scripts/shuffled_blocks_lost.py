"""No liar and no fault. A lone node with default settings on four cores gets honest blocks of k:k
sets (k=16), with 10% lost and dup=0.2 repeats, each block's packets in random order within its
slot. That is 224,000 packets a second. With spin=4, four busy programs share the node's cores.
Control: set by set.

Exit 1 if a block is lost. It shows only where memory is slow or the cores are shared.
Needs 8 cores.
"""

import random
import sys

from rigs.load import OPT, opt
from rigs.load_faults import chain, facts, lone, planned, settle, verdict

R, k = random.Random(1), opt("k", 16)
sets = opt("fragments", 41536) // k
blocks = chain(range(1000, 1000 + opt("n", 12)), sets, k=k, m=k)
order = []
for i in range(sets):
    kept = R.sample(range(2 * k), round(1.8 * k))
    order += [(i, q) for q in kept for _ in range(1 + (R.random() < opt("dup", 0.2)))]
if not opt("control", 0):
    R.shuffle(order)
send = planned(blocks, [(0.4 * j / len(order), i, q) for j, (i, q) in enumerate(order)])
OPT["bare"] = 1
net, n = lone(lead_in=2)
for _ in range(opt("spin", 0)):
    net.spawn(["taskset", "-c", n.cpus, "timeout", "20", "sh", "-c", "while :; do :; done"])
send(net, n)
cpu = n.cpu()
settle(net, n)
r = net.check(n.tails[0])
print(sys.argv[2:], r, facts(net, n), f"cores={cpu / len(blocks) / 0.4:.1f}")
verdict(net, r.bad or r.missing, lag=0.25)
