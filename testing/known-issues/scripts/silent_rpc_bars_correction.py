"""One of two RPCs misnames one leader in its first replies, and is mended after 2 s. The other RPC
is silent throughout. That leader's turns begin 16 s later. A silent RPC must cost no block (RP5).

  how=down   the first RPC in the setting closes each call
  how=hung   the second one takes calls and never answers
  restart=1  the node is down while the RPC is mended
  control=1  the other RPC is not in the setting

Exit 1 if a block is lost, or (forge=1) the wrong key's block is delivered.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    keys, small, false = [Key(f"leader{i}") for i in range(4)], Key("small"), Key("false")

    class Turns(Chain):
        def __getitem__(self, slot):
            return small if slot >= 5048 and slot // 4 % 5 == 2 else keys[slot // 4 % 4]

    chain = Turns(net, keys + [small])
    live, silent = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    if opt("how", "down") == "down":
        silent.is_up, urls = False, [silent.url, live.url]
    else:
        silent.delay, urls = {"all": 1000}, [live.url, silent.url]
    right = live.leaders
    live.leaders = lambda n: {false.text if k == small.text else k: v for k, v in right(n).items()}
    light(net)
    node = Node(net, "node", rpc=[live.url] if CONTROL else urls, slot_ms=400, **BY_RPC)
    await net.start([node])
    chain.feed([node])
    await sleep(2)
    if opt("restart", 0):
        await node.stop()
        live.leaders = right
        await net.start([node])
    live.leaders, consumer = right, Consumer(node)
    net.say("the RPC is mended")
    await chain.at(5046)
    forged = Block(false, 5048, net.head, sets=1, k=4)
    net.send(forged.sets[0].fragments * opt("forge", 0), [node])
    await chain.at(5130)
    wanted, took = range(5040, 5125), consumer.blocks.get(5048, {}).get("id") == forged.id
    net.say(consumer.account(wanted), "; gave the wrong key's block:", took)
    net.say("corrections:", len(said(node, "an RPC corrected")))
    return took or set(wanted) - set(consumer.blocks)


main(case)
