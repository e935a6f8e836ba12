"""The first RPC gives the right leaders and goes down. The second names a false key for every slot.
No block comes for 40 slots, and then both keys sign each slot, the false one first.

Exit 1 if a true block is lost, or `status` does not fail and name the second RPC.
  restart=1   the node is killed after the lull
  via=0.7.0   that release runs in the lull, and so stores a trial of the false leaders
"""

from rigs.basics import opt, until, within
from rigs.blocks import Block, flat
from rigs.builds import release
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import report, said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader, stored

OLDER = opt("via", "") and release(opt("via", ""))


async def case(net):
    chain = LateLeader(net)
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.is_up, second.leaders = False, lambda n: {chain.false.text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await node.start(OLDER)
    await until(lambda: 6000 in stored(node), 30)
    first.is_up, second.is_up = False, True
    await chain.at(chain.tip() + 40)
    assert not OLDER or await within(lambda: said(node, "leaders are tried"), 60)
    if OLDER or opt("restart", 0):
        await node.stop()
        await net.start([node])
    start = chain.tip() + 2
    consumer = Consumer(node, "--from-slot", start)
    for slot in range(start, start + 8):
        await chain.at(slot)
        net.send(flat(Block(chain.false, slot, net.head, sets=1, k=4)), [node])
        net.send(flat(net.block(slot, sets=2, k=4)), [node])

    def has_all():
        return all(consumer.blocks.get(s, {}).get("id") == it.id for s, it in net.signed.items())

    await within(has_all, 10)
    findings = [it for it in (await report(node))["findings"] if it["name"] == "rpcs_disagree"]
    net.say(consumer.account(net.signed), findings)
    return not has_all() or f"disputed by {second.url}" not in str(findings)


main(case)
