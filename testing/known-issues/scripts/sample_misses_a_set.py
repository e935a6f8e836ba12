"""A flood of copied signatures makes a lone node hash only a sample of each set. Honest 32:32 sets
show every second position, and just before each, a forger sends four forgeries with its signature.

Exit 1 if a block is lost. With control=1, those four carry another signature.
"""

from rigs.basics import CONTROL
from rigs.forgers import FIRST, forge, judge, repeat, start
from rigs.load import opt
from rigs.load_faults import chain

BLOCKS, SETS, RATE = 10, 10, opt("rate", 280_000)


def forged(fragment):
    packet = bytearray(fragment)
    packet[40] ^= CONTROL
    packet[500] ^= 1
    return bytes(packet)


blocks = chain(range(FIRST, FIRST + BLOCKS), SETS)
net, node = start()
net.blocks = {it.slot: it for it in blocks}
times = net.at(FIRST) - 1, net.at(FIRST + BLOCKS)
senders = [forge(net, *times, RATE / 2, 32, 100, slots=range(1)) for _ in range(2)]
for block in blocks:
    for number, first in enumerate(block.at):
        fragments, at = list(map(block.frag, range(first, first + 64))), block.slot + number / SETS
        senders.append(repeat(net, list(map(forged, fragments[:4])), net.at(at) - 0.002, 1e6))
        senders.append(repeat(net, fragments[::2], net.at(at), 1e6))
judge(net, senders)
