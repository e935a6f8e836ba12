"""A lone node shares one core with spin=3 busy programs. Every fifth honest leader sends four slots
late. Just before that, a forger sends a pulse that the node's ring and sockets can hold.

With half=1, that leader has sent the first half of its block on time. With filter=off, the node
reads sockets. control=1 sends no pulse. Exit 1 if over one of the three late blocks is lost.
"""

import sys

from rigs.load import Key, Sets, bg, opt
from rigs.load_faults import chain, facts, lone, settle

SETS, THREADS, RATE = 40, 8, 300_000
LATE = [1001, 1006, 1011]

has_filter = opt("filter", "auto") == "auto"
net, node = lone(1, lead_in=2, args=["--kernel-filter", opt("filter", "auto")])
net.blocks = {block.slot: block for block in chain(range(1000, 1016), SETS)}
forged, size = Sets(Key("forger"), 1016, 2000, keep=32), 96_000 if has_filter else 48_000


def send(slot, sets, at):
    plan = [(0.005 * (it - sets[0]), it, position) for it in sets for position in range(32)]
    return bg(net.plan, net.blocks[slot], plan, [node], at)


senders = [send(slot, range(SETS), net.at(slot)) for slot in net.blocks if slot not in LATE]
for slot in LATE:
    on_time, at = SETS // 2 * opt("half", 0), net.at(slot + 4)
    senders += [send(slot, range(on_time), net.at(slot)), send(slot, range(on_time, SETS), at)]
    for _ in range(0 if opt("control", 0) else THREADS):
        net.blast([forged], [node], at - size / THREADS / RATE, RATE, size // THREADS)
busy = ["taskset", "-c", node.cpus, "timeout", "60", "sh", "-c", "while :; do :; done"]
for _ in range(opt("spin", 3)):
    net.spawn(busy)
for sender in senders:
    sender.join()
settle(net, node)
result = net.check(node.tails[0], slots=LATE)
print(sys.argv[2:], "lost", result.missing, facts(net, node))
sys.exit(int(bool(result.bad) or len(result.missing) > 1))
