"""A lone node on four cores, with no fault. Honest 10 MB blocks of 32:32 sets come with parity.
Liars who lead a third of the slots send seven parity fragments of each of many 8:8 sets, at
235,000 packets/s, so all packets stay within 300,000 a second. Half of each honest set is
`late` ms late (100). mem=175MiB sets memory-limit. Control: the liars send 31 fragments of each
of their 32:32 sets, at the same rate.

Exit 1 if an honest block is lost or its p99 passes 50 ms. Needs 8 cores.
"""

import random
import sys

from rigs.load import LIAR, D, L, N, Sets, bg, each, opt, third
from rigs.load_faults import chain, facts, lone, planned, raw, settle, verdict

R, count, rate, k = (
    random.Random(1),
    opt("n", 10),
    opt("rate", 235000),
    32 if opt("control", 0) else opt("k", 8),
)
bad = third(range(880, 1000))[-36:]
per, z = int(rate * count * 0.4 / len(bad) / (k - 1)) + 1, (k - 1) * 1228
raws = each(
    lambda x: raw(Sets(LIAR, x, per, k=k, m=k, frm=k, keep=k - 1, poff=500, end=False)), bad
)
flood = b"".join(r[i * z : i * z + z] for i in range(per) for r in raws)
del raws
blocks = chain(range(1000, 1000 + count), 324)
send = planned(
    blocks,
    [
        (0.4 * i / 324 + (j >= 29) * opt("late", 100) / 1000, i, q)
        for i in range(324)
        for j, q in enumerate(sorted(R.sample(range(64), 58)))
    ],
)
net, n = lone(bad=bad, lead_in=2, args=["--memory-limit", opt("mem", "512MiB")])
bg(
    L.blast,
    flood,
    N(len(flood) // 1228),
    N(len(flood) // 1228),
    *net.dest([n]),
    D(net.at(1000)),
    D(rate),
)
send(net, n)
cpu = n.cpu()
settle(net, n)
r = net.check(n.tails[0])
print(sys.argv[2:], r, facts(net, n), f"cores={cpu / count / 0.4:.1f}")
verdict(net, r.bad or r.missing or r.p99 > 50)
