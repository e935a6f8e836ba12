"""A node at its least `memory-limit` has a disk that takes `ms` for each write, and a leader
fills six slots with tiny sets. control=1 leaves the disk fast.

Exit 1 if the process passes its limit.
"""

from rigs.basics import CONTROL, FIRST, opt, sleep
from rigs.blocks import any_set
from rigs.chains import host, leaders
from rigs.cluster import Node, main
from rigs.commands import peak_mib
from rigs.disks import slow_writes

OWNERS = opt("owners", 1)
LIMIT_MIB = 95 + 3 * OWNERS


def first_fragments(net, slot):
    """Their sets wait for the block's first, or lack a fragment."""
    k = 1 + slot % 2
    return [any_set(net.leader[slot], slot, k, 1, k * n, n).data[0] for n in range(1, 16_384)]


async def case(net):
    leaders(net)
    fragments = [it for slot in range(FIRST, FIRST + 6) for it in first_fragments(net, slot)]
    node, net.slot = Node(net, "n", tip="host", owners=OWNERS, log_limit="2GiB"), FIRST + 6
    node.flags |= dict(window_behind=6, window_ahead=1, memory_limit=f"{LIMIT_MIB}MiB")
    host(net, [node])
    await net.start([node])
    if not CONTROL:
        slow_writes(node, opt("ms", 200))
    for at in range(0, len(fragments), 32):
        net.send(fragments[at : at + 32], [node])
        await sleep(0.002)
    assert (await node.command("status"))[1][0]["drops"]["pressure"]
    net.say(f"the peak is {peak_mib(node)} MiB of {LIMIT_MIB}")
    return peak_mib(node) >= LIMIT_MIB


main(case)
