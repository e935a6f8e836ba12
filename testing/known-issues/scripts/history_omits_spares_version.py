"""Two members hold one version of a slot, on which the chain goes on. The first one's spare
holds the leader's other version. Both members are asked for History.
Exit 1 if the second gives only one version and succeeds, though it can fetch the other by id. In
the control the first member holds that version itself.
"""

from rigs.basics import CONTROL, sleep
from rigs.chains import chain_to, leaders
from rigs.cluster import Node, main
from rigs.mock_peer import sign


async def case(net):
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="64MiB")
    primary, peer = members = net.members(2)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags = dict(spares=spare.key.text)
    await net.start(members)
    await net.start([spare])
    net.cut(net.nodes, net.nodes)
    await net.at(slot := net.tip() + 1)
    rare, usual = (sign(net, slot, None) for _ in range(2))
    net.send(rare.fragments(), [spare] + [primary] * CONTROL)
    net.send(usual.fragments(), [peer] + [primary] * (not CONTROL))
    await sleep(0.3)
    net.heal()
    chain_to(net, lambda slot: members)
    await sleep(8)
    for node in members:
        code, events, _ = await node.command("history", slot, slot + 2)
        given = {e["id"] for e in events if e["event"] == "block" and e["slot"] == slot}
        net.say(f"{node}: history exits {code} with {len(given)} of 2 versions")
        assert code == 0 and (await node.command("fetch", slot, rare.id))[0] == 0
    return rare.id not in given


main(case)
