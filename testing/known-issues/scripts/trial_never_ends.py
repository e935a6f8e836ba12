"""The first RPC gives the right leaders, and from then on answers `getLeaderSchedule` with a rate
limit's error. Its polls work. The second names a false key for every slot. Blocks begin after a
lull of 30 slots. With restart=1, the node is killed while the two disagree.

Exit 1 if no block comes in 70 s (RP5). control=1: there is no rate limit.
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import do_rpcs_disagree, said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader, stored


async def case(net):
    chain = LateLeader(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.is_up, second.leaders = False, lambda n: {chain.false.text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    await until(lambda: 6000 in stored(node), 10)
    first.refuses = lambda method: method == "getLeaderSchedule" and not CONTROL
    second.is_up = True
    if opt("restart", 0):
        await until(lambda: do_rpcs_disagree(node), 30)
        await node.stop()
        await net.start([node])
    await chain.at(5030)
    consumer = Consumer(node, "--from-slot", 5031)
    chain.feed([node])
    came = await within(lambda: consumer.blocks, 70)
    net.say(len(consumer.blocks), "of", len(net.signed), "blocks;", *said(node, "an RPC")[-2:])
    return not came


main(case)
