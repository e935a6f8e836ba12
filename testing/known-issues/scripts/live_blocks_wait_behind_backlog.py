"""Four members at full load, with default settings but for log-limit. One is down for 30 s. Its
subscriber and its follower resume. Control: it is down for 1 s.

Exit 1 if the follower's new blocks are over 400 ms late once the node is ready, or the subscriber's
30 s after the restart, or if the peers' p99 passes 50 ms while the node catches up.
Needs 16 cores and 22 GB of disk.
"""

import os
import shutil
import time

from rigs.load import HERE, OPT, bg, cpus, events, opt, pin, runs, until
from rigs.load_faults import Cluster, p99, verdict

assert shutil.disk_usage(HERE).free > 30e9, "the logs need 22 GB, and room to spare"
net = Cluster(4, lead_in=3)
v = net.nodes[3]
down, at = 1 if opt("control", 0) else 30, {}
for n in net.nodes:
    n.cpus = cpus(3 * n.i, 3 * n.i + 3)
    n.args += ["--log-limit", "7GiB" if n is v else "5GiB"]
    n.start()
pin(12)
[n.ready() for n in net.nodes]
OPT["bare"] = 1
peers = [n.tail() for n in net.nodes[:3]]
OPT["bare"] = 0
v.tail()
v.tail("--from-slot", "1000", command="follow")


def outage():
    until(net.at(1005))
    net.down.add(3)
    time.sleep(1)
    v.kill()
    time.sleep(down)
    v.start()
    at["start"] = net.tip()
    time.sleep(1)
    net.down.clear()
    v.ready()
    at["ready"] = net.tip()


bg(outage)
net.feed(range(1000, 1000 + int((down + 38) / 0.4)), 1298)
time.sleep(5)


def lateness(tail, first, end=9999):
    lat, ready = [], {}
    for e in events(tail):
        if e["event"] == "range" and first <= e["slot"] < end:
            b = net.blocks[e["slot"]]
            ready[b.slot] = max(ready.get(b.slot, 0), b.kth[e["start"] // 32])
            lat.append((e["t"] - ready[b.slot]) * 1000)
    return round(p99(lat))


ready, r = at["ready"] + 2, net.record(v.tails[0])
theirs, after = (
    [lateness(t, at["start"], ready) for t in peers],
    lateness(v.tails[0], at["start"] + 75),
)
print(
    f"ready after {(at['ready'] - at['start']) * 0.4:.0f} s; peers' p99 "
    f"{[lateness(t, 1010, at['start']) for t in peers]} ms before, {theirs} meanwhile; "
    f"lacks [{runs(r.lacks)}]; lag={net.lag * 1000:.0f} ms load={os.getloadavg()[0]:.0f}"
)
for name, t in zip(("subscriber", "follower"), v.tails, strict=False):
    print(
        f"{name}, p99 of new blocks for each 2 s after ready:",
        [lateness(t, x, x + 5) for x in range(ready, max(net.blocks), 5)],
    )
followed = {e["slot"] for e in events(v.tails[1]) if e["event"] == "block"}
is_late = not all(0 <= it <= 400 for it in (after, lateness(v.tails[1], ready, ready + 10)))
verdict(net, r.bad or r.lacks or set(net.blocks) - followed or max(theirs) > 50 or is_late, lag=0.4)
