"""A liar sends k:k sets that lack a fragment to a lone node with default settings and a sound
disk, within full load's rate. `blocks` honest 32:32 blocks follow.

Exit 1 if the node passes `memory-limit`. Options: k=4 packets=460000 rate=200000 blocks=0
memory=512 (MiB). control=1 completes each set.
"""

import sys
import time

from rigs.load import LIAR, D, L, N, Sets, each, opt
from rigs.load_faults import chain, facts, lone, settle

K, LIMIT = opt("k", 4), opt("memory", 512)
SETS = min(16_000, 64_000 // K)
SLOTS = range(910, 911 + opt("packets", 460_000) // (SETS * (K - 1)))


def unfinished(slot):
    return Sets(LIAR, slot, SETS, K, K, K, end=False, frm=2, keep=K - 1 + opt("control", 0))


def send(some):
    for it in some:
        rate = D(opt("rate", 200_000))
        L.blast(it.buf, N(it.count), N(it.count), *net.dest([node]), D(time.time()), rate)
    settle(net, node)
    return node.rss()


lies, blocks = each(unfinished, SLOTS), chain(range(980, 980 + opt("blocks", 0)), 1298)
net, node = lone(4, args=["--memory-limit", f"{LIMIT}MiB"], bad=SLOTS)
peaks = [round(send(it)) for it in (lies, blocks) if it]
print(f"peaks {peaks} MiB of {LIMIT}", facts(net, node))
sys.exit(int(node.rss() > LIMIT))
