"""A member and its spare are behind one NAT router, each with its ports forwarded and `advertise`
set. The router does not turn calls to its outside address back in, as with Linux's usual rules.
The spare names its primary's inside address, its outside one, and another member.

Exit 1 unless the spare is fed, and after a failover the old primary.
control=1 has the router turn such calls back in.
"""

from rigs.basics import CONTROL, until, within
from rigs.cluster import Consumer, main
from rigs.commands import gets_role, needs_no_repair, why_not_ready
from rigs.joining import Epochs
from rigs.machines import internet, machine, nat


async def case(net):
    outside = internet()
    router = nat(outside, 20, "10.0.0", {9002: "10.0.0.2:8002", 9003: "10.0.0.3:8002"}, CONTROL)
    a, b = machine(net, "a", outside, 11), machine(net, "b", outside, 12)
    primary = machine(net, "primary", router, 2, advertise=f"{router.address}:9002")
    spare = machine(net, "spare", router, 3, advertise=f"{router.address}:9003")
    primary.config["spares"], spare.config["primary"] = [spare.key.text], primary.key.text
    places = {a: f"{a.host}:8002", b: f"{b.host}:8002", primary: primary.config["advertise"]}
    for node in net.nodes:
        near = [f"{primary.host}:8002", places[primary]] * (node is spare)
        node.config["entrypoint"] = [*near, places[a]]
    Epochs(net, 1000, lambda epoch: {it.key: 100 for it in places})
    await net.start(list(places))
    net.lead([a, b], sets=1, k=4)
    user = Consumer(primary)
    await until(lambda: len(user.blocks) > 6, 20)
    await spare.start()

    async def is_fed(node):
        works = await within(node.ready, 40) and await within(lambda: needs_no_repair(node), 60)
        net.say(node, "is fed:", bool(works), await why_not_ready(node))
        return works

    if not await is_fed(spare):
        return True
    assert (await spare.take(primary.key))[0] == 0
    return not (await gets_role(primary, "spare", 30) and await is_fed(primary))


main(case)
