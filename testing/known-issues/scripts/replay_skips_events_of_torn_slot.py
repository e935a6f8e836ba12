"""A power cut tears a set in the middle of a block. A capture of the whole block is then replayed
into the node's folder.

Exit 1 if the replay does not print each event that it logs, as the log has it.
control=1: nothing is torn.
"""

from rigs.basics import sleep
from rigs.blocks import flat, fragments_of
from rigs.chains import leaders
from rigs.cluster import Node, main, own_chain
from rigs.configs import configure, launch, replay
from rigs.torn_sets import tear


def told(events):
    return [(e["seq"], e["event"], e.get("start", e.get("reason"))) for e in events if e.get("seq")]


async def case(net):
    leaders(net)
    node = Node(net, "node")
    configure(node, **own_chain(net))
    assert await launch(node)
    block = net.block(net.tip() + 1, sets=6)
    net.send(fragments_of(block.sets[:2]), [node])
    await sleep(1)
    await tear(node, block.sets[2])
    code, events, error = await replay(node, flat(block))
    printed = told(events)
    net.say("replay:", code, error, printed, [it.name for it in (node.folder / "out").iterdir()])
    if code:
        return True
    assert await launch(node)
    logged = told((await node.command("tail", patience=3))[1])
    logged = [it for it in logged if printed[0][0] <= it[0] <= printed[-1][0]]
    net.say("the log:", logged)
    return printed != logged


main(case)
