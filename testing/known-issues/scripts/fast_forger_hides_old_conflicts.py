"""A lone node has ten whole blocks, which then leave its window. One fragment of a second version
of each comes, while a forger sends 280,000 fragments of old slots a second.

Exit 1 if an equivocation is not reported. With control=1, the forger sends 2,000 a second.
"""

import sys

from rigs.basics import CONTROL
from rigs.forgers import FIRST, forge, lead, repeat, slots_with, start
from rigs.load import Sets, opt
from rigs.load_faults import chain

SLOTS, RATE = range(FIRST, FIRST + 10), 2_000 if CONTROL else opt("rate", 280_000)

blocks = chain(SLOTS, 1)
net, node = start(args=["--window-behind", "6"])
lead(net, blocks).join()
assert slots_with(node, "block", SLOTS, 10) == set(SLOTS)
rivals = [Sets(net.key(slot), slot, 1, 4, 4).frag(0) for slot in SLOTS]
begin = net.at(SLOTS.stop + 10)
senders = [forge(net, begin, begin + 2.5, RATE / 2, slots=range(-140, -10)) for _ in range(2)]
for sender in [*senders, repeat(net, rivals, begin + 0.3, 5)]:
    sender.join()
untold = set(SLOTS) - slots_with(node, "conflict", SLOTS, 5)
print(f"{len(untold)} of {len(SLOTS)} equivocations were not reported")
sys.exit(int(bool(untold)))
