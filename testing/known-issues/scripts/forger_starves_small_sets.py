"""A lone node gets whole 4:4 sets, at 400 packets a second. A forger that hears nothing sends
groups of 15 at the newest slots, within full load's rate.

Exit 1 if a block is lost. With control=1, it sends lone forgeries at full load's 50,000 a second.
"""

from rigs.basics import CONTROL
from rigs.forgers import FIRST, forge, judge, lead, start
from rigs.load import opt
from rigs.load_faults import chain

BLOCKS = 10
RATE, GROUP = (50_000, 1) if CONTROL else (opt("rate", 280_000), 15)

blocks = chain(range(FIRST, FIRST + BLOCKS), 20, k=4, m=4)
net, node = start()
times = net.at(FIRST) - 1, net.at(FIRST + BLOCKS)
flood = [forge(net, *times, RATE / 2, GROUP, slots=range(2)) for _ in range(2)]
judge(net, [lead(net, blocks), *flood])
