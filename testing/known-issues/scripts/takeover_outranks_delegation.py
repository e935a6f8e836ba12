"""A promoted spare that is given a delegation must act by it, without the validator's key.

It follows docs/delegation.md: stop, delegate to the node's own key, name both, start.
That start must be refused, and work once the file `takeover` is deleted.
control=1: the spare had not taken over.
back=1: a later takeover with the validator's key must last.
"""

import signal

from rigs.basics import CHAIN, CONTROL, opt, until, within
from rigs.cluster import Node, light, main
from rigs.commands import cli, for_people, gets_role, is_refused_for_takeover, report, said


async def case(net):
    light(net)
    primary, *others = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: others[0].key)
    await net.start([primary, *others, spare])
    net.lead(others)
    await primary.stop()
    if not CONTROL:
        assert await spare.set_identity(primary.key)
        assert await gets_role(spare, "member", 10)
    await spare.stop(signal.SIGTERM)
    vault, file = primary.key.write(net.folder / "vault.json"), spare.folder / "delegation.json"
    terms = "--to", spare.key.text, "--chain-version", CHAIN, "--last-slot", 10**7
    assert (await cli(net, "delegate", "--identity", vault, *terms, file))[0] == 0
    if not CONTROL:
        if not await is_refused_for_takeover(spare, primary=None, delegation=file):
            return True
        (spare.data / "takeover").unlink()
    await spare.start(primary=None, delegation=file)
    assert await gets_role(spare, "member", 20) and await within(spare.ready, 20)
    delegation = (await report(spare))["member"]["delegation"]
    net.say(delegation, *said(spare, "took over"))
    net.say(*[it for it in (await for_people(spare, "status"))[1].split("\n") if "deleg" in it])
    if opt("back", 0):
        await until(lambda: spare.set_identity(primary.key), 20)
        await spare.stop()
        await spare.start(primary=None, delegation=file)
        return not (await gets_role(spare, "member", 20) and await within(spare.ready, 20))
    return not delegation["in_use"]


main(case)
