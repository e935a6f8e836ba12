"""A lone node shares one core with spin=3 busy programs, and gets honest blocks. Just before some
slots, a forger sends a pulse that its ring and sockets can hold.

  case=after   a flood has overflowed the node a second earlier
  case=early   the chain has been quiet, but for a leader who sends its later slot already

control=1 leaves out the flood, or that leader. Exit 1 if over one block after a pulse is lost.
"""

import sys
import time

from rigs.load import Key, Sets, bg, opt, until
from rigs.load_faults import facts, lone, settle

EARLY_SLOT, THREADS, RATE = 1017, 8, 300_000

net, node = lone(1, lead_in=2, bad=[EARLY_SLOT])
forged = Sets(Key("forger"), 1016, 2000, keep=32)


def forge(at, packets):
    for _ in range(THREADS):
        net.blast([forged], [node], at, RATE, packets // THREADS)


def send_early(slots):
    block = Sets(net.liar, EARLY_SLOT, 8 * len(slots), end=False)
    for number in range(block.n):
        until(net.at(slots[number // 8]) + 0.14 * (number % 8) + 0.05)
        net.plan(block, [(0, number, position) for position in range(32)], [node], time.time())


if opt("case", "after") == "after":
    slots, pulses, judged = range(1000, 1015), range(1005, 1015), range(1007, 1015)
    size = 48_000
    if not opt("control", 0):
        forge(net.at(1001), THREADS * RATE * 6 // 5)
else:
    judged, size = [1005, 1009, 1013], 96_000
    slots, pulses = [1000, 1001, *judged], [1001, *judged]
    if not opt("control", 0):
        bg(send_early, [slot - 3 for slot in judged])
for slot in pulses:
    forge(net.at(slot) - size / THREADS / RATE, size)
busy = ["taskset", "-c", node.cpus, "timeout", "60", "sh", "-c", "while :; do :; done"]
for _ in range(opt("spin", 3)):
    net.spawn(busy)
net.lead(slots, 200, [node])
settle(net, node)
result = net.check(node.tails[0], slots=judged)
print(sys.argv[2:], "lost", result.missing, facts(net, node))
sys.exit(int(bool(result.bad) or len(result.missing) > 1))
