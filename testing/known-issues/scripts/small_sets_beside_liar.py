"""Honest blocks of small sets, with all their parity, beside a liar whose rule-abiding sets are a
little larger. It sends k fragments of each, in old slots. case=recovery: 400 sets of 1:17 a
block, beside 1:8 sets at 80,000 packets/s. case=backlog: 2,000 sets of 2:2, beside 4:4 sets at
200,000. Control: no liar.

Exit 1 if an honest block is lost or honest p99 passes 50 ms.
"""

import subprocess
import sys
import time

from rigs.load import BIN, LIAR, OPT, Net, Sets, against_control, bg, cpus, each, opt, pin, third

if "case" not in OPT:
    codes = [
        subprocess.call([sys.executable, sys.argv[0], BIN, "case=" + x, *sys.argv[2:]])
        for x in ("recovery", "backlog")
    ]
    sys.exit(1 if 1 in codes else max(codes))
against_control("", "liar=0", "liar=1")
shape, sets, k, m, rate = {
    "recovery": ((1, 17), 400, 1, 8, 80000),
    "backlog": ((2, 2), 2000, 4, 4, 200000),
}[opt("case", "")]
bad = third(range(880, 1000))[-(3 * rate // (16384 * k) + 1) :]
hostile = each(
    lambda x: Sets(LIAR, x, 16384, k=k, m=m, frm=m, keep=k, poff=500), bad * opt("liar", 1)
)
net = Net(bad=bad, lead_in=2.5)
n = net.nodes[0]
n.cpus = cpus(0, 4)
pin(4)
net.up()
t = net.blast(hostile, [n], net.at(1000), rate, 3 * rate) if hostile else bg(int)
net.lead(range(1000, 1008), sets, [n], k=shape[0], m=shape[1])
t.join()
time.sleep(4)
r = net.check(n.tails[0])
print(
    sys.argv[2:],
    r,
    n.outcomes(),
    f"cores={n.cpu() / 3.2:.1f} slow syncs {n.slow()} lag={net.lag * 1000:.0f}",
)
sys.exit(bool(r.bad or r.missing or r.p99 > 50))
