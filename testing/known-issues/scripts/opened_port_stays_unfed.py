"""An observer's UDP port is closed for its first 55 s, and then opened, as `status` tells its
operator to. Fragments must come within 30 s.
control=1: it is closed for 2 s.
"""

import subprocess

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.chains import leaders
from rigs.cluster import User, main
from rigs.commands import for_people
from rigs.observers import Observer, feed, keyed, lone_upstream, show


async def case(net):
    leaders(net, 4, 4)
    upstream = lone_upstream(net, "upstream")
    await net.start([upstream])
    feed(net, [upstream])
    observer = Observer(net, "observer", upstream=keyed(upstream))
    net.rules(
        "firewall", f"ip daddr {observer.host} udp dport 8002 ip saddr {upstream.host} counter drop"
    )
    await net.start([observer])

    def dropped():
        return subprocess.check_output(["nft", "list", "table", "ip", "firewall"])

    user = User(observer, "--live")
    await sleep(2 if CONTROL else opt("closed", 40))
    before = dropped()
    await until(lambda: dropped() != before, 30)
    net.heal("firewall")
    opened = now()
    net.say("the port is open")

    async def is_fed():
        return "of 8 stripes" in (await for_people(upstream, "status"))[1]

    fed = await within(is_fed, 30)
    await sleep(4)
    waits = sorted(
        e["at"] - net.signed[s].made
        for s, e in user.blocks.items()
        if net.signed[s].made > now() - 4
    )
    net.say(
        f"fed: {fed}; the last blocks took {waits[len(waits) // 2] * 1000:.0f} ms at the median"
    )
    await show(observer)
    if not fed and await within(is_fed, 60):
        net.say(f"fed {now() - opened:.0f} s after the port was opened")
    return not fed


main(case)
