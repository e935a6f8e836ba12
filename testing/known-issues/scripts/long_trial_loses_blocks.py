"""The node hears one leader of four. The first RPC is right, and the second misnames that leader.
The feed is cut for 80 s, and then comes back for three turns.

Exit 1 if a block of those is lost (RP5). control=1: both RPCs are right.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, Chain


class Turns(Chain):
    def __getitem__(self, slot):
        return self.keys[slot // 4 % 4]


async def case(net):
    chain = Turns(net, [Key(f"leader{i}") for i in range(4)])
    heard, false = chain.keys[0], Key("false")
    right, wrong = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    if not CONTROL:
        wrong.leaders = lambda n: {
            false.text if key == heard.text else key: at for key, at in right.leaders(n).items()
        }
    wrong.delay = {"getLeaderSchedule": 0.2}
    light(net)
    node = Node(net, "node", rpc=[right.url, wrong.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    consumer = Consumer(node)
    await sleep(80)
    for slot in [it for it in range(chain.tip() + 1, 6000) if chain[it] is heard][:12]:
        await chain.at(slot)
        net.send(net.block(slot, sets=1, k=4).sets[0].fragments, [node])
    has_all = await within(lambda: len(consumer.blocks) == 12, 5)
    net.say(len(consumer.blocks), "of 12 blocks;", *said(node, "an RPC")[-2:])
    return not has_all


main(case)
