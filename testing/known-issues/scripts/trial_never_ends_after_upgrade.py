"""As trial_never_ends.py, but 6c29d806 stored the right leaders, and the node is upgraded before
the trial. Exit 1 if no block comes in 70 s (RP5). control=1: the new build makes the folder.
"""

from rigs.basics import CONTROL, until
from rigs.builds import release
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader, stored


async def case(net):
    chain = LateLeader(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.is_up, second.leaders = False, lambda n: {chain.false.text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await node.start(None if CONTROL else release("6c29d806"))
    assert await until(lambda: 6000 in stored(node), 10)
    await node.stop()
    first.refuses = lambda method: method == "getLeaderSchedule" and not CONTROL
    second.is_up = True
    await net.start([node])
    await chain.at(5030)
    consumer = Consumer(node, "--from-slot", 5031)
    chain.feed([node])
    came = await until(lambda: consumer.blocks, 70)
    net.say(len(consumer.blocks), "of", len(net.signed), "blocks;", *said(node, "an RPC")[-2:])
    return not came


main(case)
