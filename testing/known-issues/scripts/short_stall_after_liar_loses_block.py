"""A liar's 8:8 sets that lack a fragment fill a lone node's memory, at the default limit. Honest
k:k blocks then come live at full load, and the disk hangs once for under a second.

Exit 1 if an honest block is lost or wrong. Options: k=8 stall=0.98 liar=8 memory=1 (also fail if
the node passes its limit). control=1 has no liar, and stall=0 no stall.
"""

import subprocess
import sys
import time

from rigs.load import LIAR, D, L, N, Net, Sets, bg, cpus, each, opt, pin, until
from rigs.load_faults import chain, facts, settle, verdict

K, LIAR_K, STALL, CORES = opt("k", 8), opt("liar", 8), opt("stall", 0.98), opt("cores", 4)
LYING_SETS = min(16_000, 64_000 // LIAR_K)
LYING_SLOTS = range(910, 911 + 460_000 // (LYING_SETS * (LIAR_K - 1)))


def run(*words):
    subprocess.check_call(words)


def lead():
    for block in blocks:
        net.send(block, [node], net.at(block.slot))


def unfinished(slot):
    return Sets(LIAR, slot, LYING_SETS, LIAR_K, LIAR_K, LIAR_K, end=False, frm=2, keep=LIAR_K - 1)


lies = each(unfinished, [] if opt("control", 0) else LYING_SLOTS)
blocks = chain(range(1000, 1008), opt("indices", 41_536) // K, k=K, m=K)
net = Net(args=["--log-limit", "1GiB"], bad=LYING_SLOTS, lead_in=6)
node, disk = net.nodes[0], net.dir + "/disk"
node.dir, node.cpus, net.blocks = disk + "/data", cpus(0, CORES), {it.slot: it for it in blocks}
pin(CORES)
run("mkdir", disk)
run("truncate", "-s", "1500M", disk + ".img")
run("mkfs.ext4", "-q", "-m0", disk + ".img")
run("mount", "-o", "loop", disk + ".img", disk)
net.up()
for lie in lies:
    L.blast(lie.buf, N(lie.count), N(lie.count), *net.dest([node]), D(time.time()), D(200_000))
assert time.time() < net.at(1000), "the set-up was too slow"
leader, hung = bg(lead), 0
if STALL:
    until(net.at(1001))
    began = time.time()
    try:
        run("fsfreeze", "-f", disk)
        until(began + STALL)
    finally:
        run("fsfreeze", "-u", disk)
    hung = time.time() - began
leader.join()
settle(net, node)
result = net.check(node.tails[0])
print(f"hung {hung:.2f} s, lost {result.missing}", result.bad[:2], facts(net, node))
if hung > STALL + 0.1:
    print("the disk hung for too long, so this run shows nothing")
    sys.exit(2)
verdict(net, result.bad or result.missing or opt("memory", 0) and node.rss() > 512)
