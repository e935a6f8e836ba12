"""A node starts on an RPC that calls itself healthy, but is `far` slots behind. It must deliver
the blocks that come 6.4 s after it is ready, and name the earlier slots that it lacks.
With `peers`, all go by that RPC. In the control it is 100 slots behind.

With `early`, one leader first signs so many of its future slots.

Options: far=600 peers=2 early=0
"""

from rigs.basics import CONTROL, opt, within
from rigs.blocks import any_set
from rigs.chains import leaders, send_next
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.rpc import MockRpc


async def case(net):
    leaders(net)
    net.flags = dict(owners=1, log_limit="64MiB")
    rpc = MockRpc(net)
    rpc.error = -100 if CONTROL else -opt("far", 600)
    net.flags |= dict(rpc=rpc.url, schedule=None, genesis_unix_ms=None)
    nodes = net.members(1 + peers) if (peers := opt("peers", 2)) else [Node(net, "node")]
    future = range(net.tip() + 300, 4000, 3)[: opt("early", 0)]
    lies = [any_set(net.leader[slot], slot, 1, 1, last=True).data[0] for slot in future]
    await net.start(nodes)
    net.send(lies, nodes)
    await net.at(net.tip() + 3)
    tail = Consumer(nodes[0], "--from-slot", net.tip())
    await send_next(net, nodes, 30, sets=1, k=2)
    is_whole = await within(lambda: set(sorted(net.signed)[17:]) <= set(tail.blocks), 5)
    missed = (await report(nodes[0]))["missed_at_start"]
    named = range(missed["first"], missed["last"] + 1) if missed else []
    net.say(tail.account(net.signed), "; named:", named)
    return not is_whole or set(net.signed) - set(tail.blocks) - set(named)


main(case)
