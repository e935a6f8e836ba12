"""A spare takes over with a delegate's key. Its `delegation` file is then replaced by one to
another key, and it is restarted.

Exit 1 if that undoes the takeover, and `status` had not named the risk. control=1 keeps the file.
"""

import signal

from rigs.basics import CHAIN, CONTROL, within
from rigs.blocks import Key
from rigs.cluster import light, main
from rigs.commands import Box, gets_role, run


async def case(net):
    light(net)
    member, b, c, spare = (Box(net, name) for name in ("member", "b", "c", "spare"))
    keys = [validator := Key("validator"), b.key, c.key]
    net.schedule(lambda slot: b.key)
    lines = [
        f"{key.text} {at.host}:8002 100\n" for key, at in zip(keys, (member, b, c), strict=True)
    ]
    for node in net.nodes:
        node.peers.write_text("".join(lines))
    vault, file = validator.write(net.folder / "validator.json"), net.folder / "delegation.json"

    def delegate(key):
        terms = "--to", key.text, "--chain-version", CHAIN, "--last-slot", 3900
        new = file.with_suffix(".new")
        run(net.binary, "delegate", "--identity", vault, *terms, new).check_returncode()
        new.replace(file)

    async def warns():
        return "`delegation`" in (await spare.report())["restart_risk"]

    delegate(member.key)
    member.config |= dict(delegation=str(file), spares=[spare.key.text])
    spare.config |= dict(delegation=str(file), primary=validator.text)
    await net.start([member, b, c])
    await net.start([spare])
    await member.stop()
    assert (await spare.take(member.key))[0] == 0
    assert await gets_role(spare, "member", 20)
    if not CONTROL:
        delegate(Key("next"))
    has_warned = await within(warns, 10)
    await spare.stop(signal.SIGTERM)
    assert await spare.start()
    is_member = await gets_role(spare, "member", 10)
    net.say(f"status named the risk: {bool(has_warned)}; the role is now {await spare.role()}")
    return not is_member and not has_warned


main(case)
