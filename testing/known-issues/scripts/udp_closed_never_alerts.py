"""`KeelwayUdpClosed` fires 70 s after the UDP port is closed, and "the rules work with any
interval up to a minute".

Input: four members, and a Prometheus (on PATH, or in the variable PROMETHEUS) with the
checkout's rules, which scrapes and evaluates every second. One member's UDP port is closed.
Members lead four slots in turn, so that one too leads for 1.6 s, in which it needs no repair.

Right: the alert fires within 110 s. control=1: the interval is 5 s.
"""

import asyncio
import collections
import json
import os
import subprocess
import urllib.request

from rigs.basics import now, opt, sleep
from rigs.builds import CHECKOUT
from rigs.cluster import light, main
from rigs.network import metrics


async def case(net):
    light(net)
    node, *_ = members = net.members(4)
    net.schedule(lambda slot: members[slot // 4 % 4].key)
    node.flags["metrics"] = f"{node.host}:9102"
    every = "5s" if opt("control", 0) else opt("every", "1s")
    config = {
        "global": {"scrape_interval": every, "evaluation_interval": every},
        "rule_files": [str(CHECKOUT / "monitoring/alerts.yml")],
        "scrape_configs": [
            {"job_name": "keelway", "static_configs": [{"targets": [node.flags["metrics"]]}]}
        ],
    }
    (net.folder / "prometheus.yml").write_text(json.dumps(config))
    await net.start(members)
    net.lead(members, sets=2)
    subprocess.Popen(
        [
            os.environ.get("PROMETHEUS", "prometheus"),
            f"--config.file={net.folder}/prometheus.yml",
            f"--storage.tsdb.path={net.folder}/tsdb",
            "--web.listen-address=127.0.0.1:9090",
        ],
        stderr=subprocess.DEVNULL,
    )
    await sleep(12)
    net.rules("firewall", f"ip daddr {node.host} udp dport 8002 drop")
    closed, states = now(), collections.Counter()
    while now() < closed + 110 and not states["firing"]:
        await sleep(1)
        alerts = await asyncio.to_thread(
            lambda: json.load(urllib.request.urlopen("http://127.0.0.1:9090/api/v1/alerts"))[
                "data"
            ]["alerts"]
        )
        states[
            next(
                (a["state"] for a in alerts if a["labels"]["alertname"] == "KeelwayUdpClosed"),
                "inactive",
            )
        ] += 1
    net.say(
        f"{now() - closed:.0f} s after the port was closed:",
        dict(states),
        "; the last packet's age:",
        (await metrics(node))["last_packet_age_seconds"],
    )
    assert states["pending"]
    return not states["firing"]


main(case)
