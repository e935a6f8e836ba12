"""A leader signs one version of a block, with other parity than its data gives. Agave takes the
data and can make the block final. A node under Solana's rules gets all of the data from a feed.

Exit 1 if the log does not get the block. With control=1, the parity is right.
"""

from rigs.basics import CONTROL, within
from rigs.blocks import any_set
from rigs.chains import lone
from rigs.cluster import Consumer, main


async def case(net):
    node = await lone(net, rules="solana")
    slot = net.tip() + 1
    tail = Consumer(node, "--from-slot", slot)
    one = any_set(net.leader[slot], slot, 32, 32, last=True, odd_parity=not CONTROL)
    net.send(one.data + one.parity, [node])
    return not await within(lambda: slot in tail.blocks, 10)


main(case)
