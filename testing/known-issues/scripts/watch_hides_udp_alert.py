"""A firewall drops the UDP that peers send to a member, so its blocks come by repair. `keelway
status --watch` runs on that machine. `KeelwayUdpClosed` needs repaired sets while
`keelway_last_packet_age_seconds` is 10 or more (monitoring/alerts.yml). That must hold after 10
s. Control: no `status`.
"""

import subprocess
import urllib.request

from rigs.basics import opt, sleep
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="64MiB")
    a, *others = nodes = net.members(3)
    a.flags["metrics"] = f"{a.host}:9102"
    net.schedule(lambda slot: others[slot % 2].key)
    await net.start(nodes)
    net.lead(others)
    await sleep(2)
    net.rules("wall", net.way(others, [a]) + " meta l4proto udp drop")
    if not opt("control", 0):
        subprocess.Popen(
            [net.binary, "status", "--watch", "--data-dir", a.data], stdout=subprocess.DEVNULL
        )

    def scrape():
        return dict(
            line.rsplit(" ", 1)
            for line in urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{a.host}:9102/metrics")
            .read()
            .decode()
            .splitlines()
            if line[0] != "#"
        )

    def value(page, name):
        return next(float(v) for k, v in page.items() if k.startswith(name))

    await sleep(12)
    pages = []
    for _ in range(6):
        pages.append(scrape())
        await sleep(2)
    ages, repaired = (
        [value(p, "keelway_last_packet_age_seconds") for p in pages],
        [value(p, "keelway_repaired_sets_total") for p in pages],
    )
    net.say("ages:", ages, "| repaired sets:", repaired)
    assert repaired[-1] > repaired[0]
    return min(ages) < 10


main(case)
