"""A wrong schedule names a stranger for one slot, and two fragments prove that it equivocates. The
node is killed, starts with a corrected schedule, and the true block comes.

Exit 1 if a new subscriber never gets that block, or `slot` still blames its leader.
control=1: a whole set of the stranger's comes first. nodes=3: its peers have the true block.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.chains import chain, give, leaders
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Reader


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="64MiB", window_behind=opt("window", 150))
    node, *_ = nodes = net.members(3) if opt("nodes", 1) > 1 else [Node(net, "n0")]
    slot, stranger = net.tip() + 8, Key("stranger")
    node.flags["schedule"] = write_leaders(net.folder / "wrong.json", net.leader | {slot: stranger})
    await net.start(nodes)
    await give(net, net.block(slot - 1), *nodes)
    one, other = (Block(stranger, slot, net.head).sets[0].fragments for _ in range(2))
    net.send(one if CONTROL else one[:1], [node])
    await sleep(0.3)
    net.send(other[:1], [node])
    await net.at(slot)
    await node.stop()
    del node.flags["schedule"]
    await net.start([node])
    await give(net, true := net.block(slot), *nodes)
    chain(net, nodes)
    words = ["tail"], ["tail", "--fill"], ["follow"]
    readers = [Reader(node, *it, "--from-slot", slot) for it in words]
    has = await within(lambda: readers[0].has(true), opt("patience", 10))
    await sleep(2)
    for reader in readers:
        net.say(reader.story(slot))
    fate = (await node.command("slot", slot))[1][0]
    blamed = [it["kind"] for it in fate["conflicts"]]
    net.say("slot:", fate["verdict"], blamed)
    net.say("fetch exits", (await node.command("fetch", slot, true.id))[0])
    return not has or blamed


main(case)
