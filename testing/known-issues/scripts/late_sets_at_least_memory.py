"""A lone node has 23 slots of window, and the least `memory-limit` for that. It gets honest blocks
of so many `sets` of own_k:own_k, with half of each set 100 ms late. Seven liars take turns of 20 ms
to send 8:8 sets that lack one fragment, at 235,000 packets a second. Control: the default limit.

Exit 1 if an honest block is lost. Needs 6 cores.
"""

import random
import sys

from rigs.load import LIAR, OPT, D, L, N, Sets, bg, each, events, opt
from rigs.load_faults import chain, facts, lone, planned, raw, settle, verdict

R, count, rate, k = random.Random(1), 4, opt("rate", 235000), opt("k", 8)
bad = range(1000 + count, 1007 + count)
turn = int(rate * opt("turn", 20) / 1000 / (k - 1))
turns = 49152 // k // turn
size = turn * (k - 1) * 1228
lies = each(lambda x: raw(Sets(LIAR, x, turn * turns, k, k, frm=k, keep=k - 1, end=False)), bad)
flood = b"".join(it[i * size : (i + 1) * size] for i in range(turns) for it in lies)
sets, own_k = opt("sets", 324), opt("own_k", 32)
blocks = chain(range(1000, 1000 + count), sets, k=own_k, m=own_k)
early = int(0.92 * own_k)
plan = [
    (0.4 * i / sets + (j >= early) * 0.1, i, q)
    for i in range(sets)
    for j, q in enumerate(sorted(R.sample(range(2 * own_k), 2 * early)))
]
send = planned(blocks, plan, senders=1)
OPT["bare"] = 1
limit = "512MiB" if opt("control", 0) else opt("mem", "108MiB")
net, n = lone(bad=bad, lead_in=2, args=["--memory-limit", limit, "--window-behind", "6"])
packets = N(len(flood) // 1228)
bg(L.blast, flood, packets, packets, *net.dest([n]), D(net.at(1000)), D(rate))
send(net, n)
settle(net, n)
r = net.check(n.tails[0])
lost = set(net.blocks) - {e["slot"] for e in events(n.tails[0]) if e["event"] == "block"}
print(sys.argv[2:], f"lost={sorted(lost)}", r.count, facts(net, n))
verdict(net, r.bad or lost)
