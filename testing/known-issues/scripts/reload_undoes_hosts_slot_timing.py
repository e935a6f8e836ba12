"""An embedding host calls `set_slot_timing`, since slots will soon last 200 ms. Before that slot,
the operator runs `keelway reload`, with no file changed.

Exit 1 if the node then loses blocks. control=1 leaves the reload out.
"""

import subprocess
from pathlib import Path

from rigs.basics import CONTROL, now, sleep, until, within
from rigs.builds import program
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, Node, main, own_chain
from rigs.commands import cli
from rigs.configs import configure
from rigs.rpc import tip_of

HOST = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    leaders(net)
    node, change = Node(net, "n"), net.tip() + 50
    configure(node, **own_chain(net))
    host = subprocess.Popen([HOST, node.config, f"200@{change}"], stdout=subprocess.PIPE)
    assert host.stdout.readline() == b"done\n"
    await until(node.ready, 20)
    if not CONTROL:
        net.say("the reload gives", await cli(net, "reload", "--config", node.config))
    assert net.tip() < change
    user = Consumer(node)
    for slot in range(change, change + 80):
        await sleep(net.start_of(change) + 0.2 * (slot - change) - now())
        send(net, net.block(slot, **TINY), [node])
    net.say("the chain is at slot", slot, "and the node's tip at", await tip_of(node))
    has_all = await within(lambda: set(net.signed) <= set(user.blocks), 10)
    net.say(user.account(net.signed))
    return not has_all


main(case)
