"""A spare on an old copy of its folder must not put the running, delegated member out.

The spare once took over, and the operator failed back and later moved to a delegation.
No config names the validator's key any more. The copy is from the time of that takeover.
Its start must be refused, and work once the file `takeover` is deleted.
control=1: the copy is from after the fail-back.
"""

import shutil
import signal

from rigs.basics import CONTROL, until, within
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import delegate, gets_role, is_refused_for_takeover, run, why_not_ready


async def back_up(node):
    await node.stop(signal.SIGTERM)
    run("cp", "-a", node.data, node.folder / "copy").check_returncode()
    await node.net.start([node])


async def case(net):
    light(net)
    primary, *others = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: others[0].key)
    await net.start([primary, *others, spare])
    assert await spare.set_identity(primary.key)
    assert await gets_role(primary, "spare", 10) and await within(primary.ready, 20)
    if not CONTROL:
        await back_up(spare)
    await until(lambda: primary.set_identity(primary.key), 20)
    assert await gets_role(spare, "spare", 10)
    await until(lambda: spare.set_identity(spare.key), 20)
    if CONTROL:
        await back_up(spare)

    for node in primary, spare:
        await node.stop(signal.SIGTERM)
    delegate(primary, primary.key, 10**7)
    spare.flags["delegation"] = primary.flags["delegation"]
    await net.start([primary, spare])
    assert await gets_role(primary, "member", 10) and await gets_role(spare, "spare", 10)
    net.lead(others)

    await spare.stop(signal.SIGTERM)
    spare.wipe()
    shutil.move(spare.folder / "copy", spare.data)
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
