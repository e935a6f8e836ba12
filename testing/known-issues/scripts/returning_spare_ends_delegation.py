"""A spare that died after a takeover must not put the delegated member out when it returns.

Meanwhile the primary took the place back, and moved to a delegation, which the spare is given too.
Its start must be refused, and work once the file `takeover` is deleted.
control=1: the spare had not taken over.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import delegate, gets_role, is_refused_for_takeover, why_not_ready


async def case(net):
    light(net)
    primary, *others = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: others[0].key)
    await net.start([primary, *others, spare])
    if not CONTROL:
        assert await spare.set_identity(primary.key) and await gets_role(primary, "spare", 10)
    await spare.stop()
    await until(lambda: primary.set_identity(primary.key), 20)
    await primary.stop(signal.SIGTERM)
    delegate(primary, primary.key, 10**7)
    await net.start([primary])
    assert await gets_role(primary, "member", 10)
    net.lead(others)

    spare.flags["delegation"] = primary.flags["delegation"]
    if not CONTROL:
        if not await is_refused_for_takeover(spare):
            return True
        (spare.data / "takeover").unlink()
    assert await spare.start()
    wanted = range(net.tip() + 2, net.tip() + 42)
    consumer = Consumer(primary, "--from-slot", wanted.start)
    has_all = await within(lambda: set(wanted) <= set(consumer.blocks), 30)
    net.say(consumer.account(wanted))
    for node in primary, spare:
        net.say(node, await node.role(), await why_not_ready(node))
    return not has_all or await primary.role() != "member"


main(case)
