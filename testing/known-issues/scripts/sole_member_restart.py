"""One validator of four runs Keelway, with a spare that names it as its entrypoint. The primary
dies,
the spare takes over, and is later restarted on its own data folder. Then a second validator
joins, with the new member as its entrypoint.
Exit 1 if the restarted node is not a ready member within 30 s, does not serve its own log, or
the second validator can't join.
In the control the second validator joins before the restart.
"""

import signal

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Key
from rigs.cluster import User, main
from rigs.commands import gets_role, why_not_ready
from rigs.joining import Epochs, member


async def case(net):
    primary = member(net, "primary")
    spare = member(net, "spare", primary, primary=primary.key.text)
    second = member(net, "second", spare)
    primary.flags["spares"] = spare.key.text
    stakes = {key: 10 for key in (primary.key, second.key, Key("x"), Key("y"))}
    Epochs(net, 1000, lambda _: stakes, lambda _: primary.key)
    await net.start([primary, spare])
    user = User(spare, "--from-slot", net.tip())
    leading = net.lead([primary])
    await sleep(3)
    leading.cancel()
    await until(lambda: len(user.blocks) >= 3, 5)
    await primary.stop()
    assert await spare.set_identity(primary.key)
    assert await gets_role(spare, "member", 10)
    if CONTROL:
        await net.start([second])
    await sleep(3)
    await spare.stop(signal.SIGTERM)
    assert await spare.start()
    if not CONTROL:
        assert await second.start()
    is_back = await within(spare.ready, 30) and await gets_role(spare, "member", 10)
    has_joined = await within(second.ready, 5)
    slot = min(user.blocks)
    code, _, error = await spare.command("fetch", slot, net.signed[slot].id, patience=5)
    net.say(
        "restarted node: ready",
        await spare.ready(),
        "role",
        await spare.role(),
        "|",
        await why_not_ready(spare),
    )
    net.say("fetch of a block in its log:", code, error)
    net.say("second validator: ready", has_joined, "|", await why_not_ready(second))
    return not is_back or code != 0 or not has_joined


main(case)
