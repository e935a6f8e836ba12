"""One member of 100, with 76% of its upload taken by full load. The liar of the next slot sends
1,956 rule-abiding 1:67 sets, one packet each. Control: no liar.

Exit 1 if the p99 of passing on honest fragments passes 50 ms.
"""

import ctypes
import json
import socket
import struct
import sys

from rigs.load import (
    LIAR,
    D,
    Key,
    L,
    N,
    Net,
    Sets,
    U,
    against_control,
    base58,
    bg,
    cpus,
    each,
    opt,
    pin,
)

against_control("share=.035", "attack=none", "attack=near")
mem, share, attack, cores = (
    opt("members", 100),
    opt("share", 0.02),
    opt("attack", "none"),
    opt("cores", 4),
)
keys = [Key(f"m{i}") for i in range(mem - 1)]
bad = [x for x in range(860, 1100) if x % 3 == 2] if attack != "none" else []
near = [x for x in bad if 999 < x < 1022]
old = [x for x in bad if x < 990]
hostile = dict(
    zip(
        near,
        each(lambda x: Sets(LIAR, x, 1956, k=1, m=67, frm=1, keep=1, poff=500), near),
        strict=False,
    )
)
net = Net(
    bad=bad,
    cluster=True,
    stakes=[round(share / (1 - share) * (mem - 1) * 1000)],
    others=[f"{base58(k.pk)} 127.0.0.1:{20000 + i} 1000" for i, k in enumerate(keys)],
    lead_in=2,
)
n = net.nodes[0]
net.key = lambda x: LIAR if x in net.bad else keys[0]
names = {k: base58(k.pk) for k in (LIAR, keys[0])}
json.dump(
    {
        "epoch": 0,
        "leaderScheduleEntries": [{"slot": x, "leader": names[net.key(x)]} for x in range(3000)],
    },
    open(net.dir + "/schedule.json", "w"),
)
socks = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in keys]
for i, u in enumerate(socks):
    u.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22 if i == 0 else 0)
    u.bind(("127.0.0.1", 20000 + i))
    i and u.setsockopt(17, 104, 1)
n.cpus = cpus(0, cores)
pin(cores)
n.start()
out = ctypes.create_string_buffer(32 << 20)
count = []
for _ in range(opt("busy", 0)):
    net.spawn(["taskset", "-c", n.cpus, "sh", "-c", "while :; do :; done"])
t = bg(lambda: count.append(L.sink(socks[0].fileno(), D(net.at(1020) + 2.5), out, N(1 << 20))))
if opt("bogus", 0):
    net.bogus([n], net.at(999), net.at(1020), opt("bogus", 0), opt("size", 0))
for x, b in hostile.items():
    net.blast([b], [n], net.at(x - 1), opt("rate", 5000))
if opt("lone", 0):  # only the node's own fragments come, so each is alone
    ends = (U * 2)(int((1 - share) * 2**48), 2**48)

    def own(b, i):
        return [p for p in range(64) if L.hop(ctypes.byref(b.buf, (b.at[i] + p) * 1228), ends, 2)][
            :1
        ]

    net.lead_plans(
        range(1000, 1020),
        lambda x: [(32, 32)] * 30,
        lambda b: [(0.39 * i / b.n, i, p) for i in range(b.n) for p in own(b, i)],
        [n],
    )

    def sent(b, i):
        return net.at(b.slot) + 0.39 * i / b.n
else:
    net.lead(range(1000, 1020), opt("sets", 1298), [n])

    def sent(b, i):
        return b.kth[i]


t.join()
lat, lies = [], 0
for at, slot, ix in struct.iter_unpack("<dxQ6xI5x", out.raw[: 32 * count[0]]):
    if slot in net.blocks:
        lat.append((at - sent(net.blocks[slot], ix // 32)) * 1000)
    else:
        lies += 1
lat.sort()
m = n.metrics()


def q(p):
    return round(lat[int((len(lat) - 1) * p)], 1)


print(
    sys.argv[2:],
    (
        f"honest fragments passed on {len(lat)} (liar's {lies}); ms p50={q(0.5)} p99={q(0.99)} "
        f"max={q(1)}; dropped {m['relay_dropped_total']:.0f}; duty "
        f"{8 * m['relay_duty_bytes_per_second'] / 1e9:.1f} "
        "Gbit/s;"
    ),
    n.threads(),
    n.outcomes(),
    f"lag={net.lag * 1000:.0f}",
)
sys.exit(q(0.99) > 50)
