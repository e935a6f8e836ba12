"""A node's RPC is `far` slots ahead for the first 2 s after the start, and right from then on.
`follow --live` and `tail --live` start with the node.
Exit 1 if either lacks a block that the node logs in the 20 s after that. In the control the RPC
is always right.

Options: far=600 peers=0
"""

from rigs.api import fields
from rigs.basics import CONTROL, opt, sleep
from rigs.chains import chain_to, leaders
from rigs.cluster import Consumer, Node, main
from rigs.readers import Reader
from rigs.rpc import PlainRpc


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    leaders(net, 4)
    node, *peers = nodes = (
        net.members(1 + opt("peers", 0)) if opt("peers", 0) else [Node(net, "node")]
    )
    rpc = PlainRpc(net)
    node.flags = rpc.flags()
    await net.start(peers)
    chain_to(net, lambda slot: nodes)
    await sleep(2)
    rpc.error = 0 if CONTROL else opt("far", 600)
    tail, follower = Consumer(node, "--live"), Reader(node, "follow", "--live")
    await node.start()
    await sleep(2)
    rpc.error = 0
    wanted = range(net.tip() + 5, net.tip() + 50)
    await net.at(wanted.stop + 8)
    assert (await node.command("slot", wanted[-1]))[1][0]["verdict"] == "block"
    lacks = [s for s in wanted if not follower.has(net.signed[s])]
    net.say(
        f"the node's tip is {fields((await node.status())[11])[2]}. tail",
        tail.account(wanted),
        f"; follow lacks {len(lacks)}, had {len(follower.events)} events, and has ended: "
        f"{follower.code is not None}",
    )
    return lacks or not set(wanted) <= set(tail.blocks)


main(case)
