"""For its first 3 s, a node's RPC names a wrong key for one of four leaders. It is right from
then on. After `seconds` the node is restarted.
Exit 1 if the node still loses that leader's blocks after the restart. In the control the RPC is
always right.

Options: peers=0 seconds=70
"""

import signal

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.chains import chain_to, leaders
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.rpc import PlainRpc


async def case(net):
    net.flags = dict(window_behind=20, log_limit="64MiB", owners=1)
    keys, rpc = leaders(net, 4, 4), PlainRpc(net)
    nodes = net.members(1 + opt("peers", 0)) if opt("peers", 0) else [Node(net, "node")]
    node, wrong = nodes[0], Key("wrong")
    node.flags = rpc.flags()
    if not CONTROL:
        rpc.leaders = {slot: wrong for slot, key in net.leader.items() if key is keys[0]}
    await net.start(nodes)
    chain_to(net, lambda slot: nodes)
    await sleep(3)
    rpc.leaders, asked, first = {}, rpc.asked["getLeaderSchedule"], net.tip()
    tail = Consumer(node, "--from-slot", first)
    await sleep(opt("seconds", 70))
    net.say(
        tail.account(range(first, net.tip() - 2)),
        f"It has asked for leaders {rpc.asked['getLeaderSchedule'] - asked} more times",
    )
    net.say(
        "findings:",
        [
            (it["name"], it["level"])
            for it in (await report(node))["findings"]
            if it["level"] != "ok"
        ],
    )
    await node.stop(signal.SIGTERM)
    await node.start()
    await sleep(10)
    wanted = set(range(net.tip() + 1, net.tip() + 33))
    await sleep(16)
    net.say("after a restart,", tail.account(wanted))
    return not wanted <= set(tail.blocks)


main(case)
