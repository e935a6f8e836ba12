"""A primary is killed while the other members are healthy, and its spare then takes over.

Exit 1 if the spare's `status` blames its own network, or later lists the spare as a failing peer.
"""

from rigs.basics import sleep, until
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import report


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB")
    leaders(net)
    primary, *_ = members = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags |= dict(spares=spare.key.text)
    await net.start([*members, spare])
    await primary.stop()
    await sleep(8)
    before = (await report(spare))["findings"]
    assert await spare.set_identity(primary.key)
    await until(spare.ready, 20)
    after = await report(spare)
    net.say(before, after["findings"], after["peer_reports"])
    assert "cut_off" in [it["name"] for it in before]
    is_own = [it["address"].startswith(f"{spare.host}:") for it in after["peer_reports"]]
    return "this machine's network" in str(before) or any(is_own)


main(case)
