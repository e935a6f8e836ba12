"""A lone node gets one fragment of each of its 1:1 sets. Once in each slot, a forger sends 60,000
lone forgeries as fast as it can, which is half of full load's rate on average.

Exit 1 if a block is lost. With control=1, it spreads the same forgeries over the slot.
"""

from rigs.basics import CONTROL
from rigs.forgers import FIRST, forge, judge, lead, start
from rigs.load import opt
from rigs.load_faults import chain

SLOTS, SENDERS = range(FIRST, FIRST + 10), 4
SIZE, LASTS = opt("size", 60_000), 0.4 if CONTROL else 0.02

blocks = chain(SLOTS, 200, k=1, m=1)
net, node = start()
threads = [lead(net, blocks, [0])]
for slot in SLOTS:
    times, rate = (net.at(slot), net.at(slot) + LASTS), SIZE / LASTS / SENDERS
    threads += [forge(net, *times, rate, slots=range(2)) for _ in range(SENDERS)]
judge(net, threads)
