"""A chain has 16 seats at 50 ms. One of four members starts with an uplink of 128 kbit/s, and
lacks 20 blocks of 2 kB.

Exit 1 if it does not have them after 30 s. With control=1, the chain has one seat at 400 ms.
way=dst narrows its downlink instead. blocks=N sets their number, and wait=S the time.
"""

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.blocks import Key, flat
from rigs.cluster import main
from rigs.commands import report, why_not_ready
from rigs.rounds import Rounds

BLOCKS = opt("blocks", 20)


async def has_all(node):
    return (await report(node))["blocks"] == BLOCKS


async def case(net):
    node, *holders = nodes = net.members(4)
    net.flags |= dict(owners=1, log_limit="256MiB")
    key = Key("leader")
    rounds = Rounds(net, *((1, 400) if CONTROL else (16, 50)), lambda _: key, seconds=120)
    await net.start(nodes)
    await node.stop()
    for slot in range(net.tip() - BLOCKS, net.tip()):
        net.send(flat(rounds.block(slot)), holders)
        await sleep(0.002)
    for holder in holders:
        await until(lambda holder=holder: has_all(holder), 20)
    net.throttle([node], opt("rate", "128kbit"), opt("way", "src"))
    assert await node.start()
    came = await within(lambda: has_all(node), opt("wait", 30))
    net.say(f"after {now() - node.started:.0f} s it has all: {came};", await why_not_ready(node))
    return not came


main(case)
