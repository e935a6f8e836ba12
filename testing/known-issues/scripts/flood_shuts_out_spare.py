"""A handshake flood costs its own address first, and a spare that its primary names gets every
fragment.

Input: three members, one with a spare. One process opens and closes 2,000 TCP connections a
second to that member, each from a fresh address, as anyone with an IPv6 prefix can. It sends no
byte and has no key. After 10 s the spare is restarted.

Right: the spare gets fragments throughout, and is ready within 15 s of its restart. control=1:
the same flood comes from one address.
"""

import signal
import subprocess
import sys

from rigs.basics import opt, sleep, within
from rigs.cluster import Node, light, main
from rigs.network import metrics

FLOOD = """
import socket, struct, sys, time

began, count = time.time(), 0
while True:
    count += 1
    time.sleep(max(0, began + count / int(sys.argv[3]) - time.time()))
    number = count if sys.argv[2] == "fresh" else 1
    with socket.socket() as one:
        one.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        one.bind((socket.inet_ntoa(struct.pack(">I", 0x7F100000 + number)), 0))
        one.connect_ex((sys.argv[1], 8002))
"""


async def case(net):
    light(net)
    primary, *_ = members = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: members[slot // 4 % 3].key)
    for n in net.nodes:
        n.flags["metrics"] = f"{n.host}:9102"
    await net.start(members)
    await net.start([spare])
    net.lead(members, sets=2)
    await sleep(2)
    flood = subprocess.Popen(
        [
            sys.executable,
            "-c",
            FLOOD,
            primary.host,
            "one" if opt("control", 0) else "fresh",
            str(opt("rate", 2000)),
        ]
    )
    await sleep(10)
    age, page = (await metrics(spare))["last_packet_age_seconds"], await metrics(primary)
    net.say(
        f"the spare's last packet is {age:.0f} s old; the primary has "
        f"{page['spares_following']:.0f} spares, and refused "
        f"{page['peer_connections_refused_total']:.0f} connections"
    )
    await spare.stop(signal.SIGTERM)
    await spare.start()
    is_ready = await within(spare.ready, 15)
    assert flood.poll() is None
    net.say("after its restart, ready:", is_ready, (await spare.status()).get(3, b"").decode())
    return age > 2 or not is_ready


main(case)
