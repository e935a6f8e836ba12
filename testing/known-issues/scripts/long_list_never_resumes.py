"""A remote `keelway follow` has printed 20,000 blocks, and its node restarts. Its upload is slow.

Exit 1 if it has not gone on after 90 s, though its request takes 14 s to send. The control has
no limit on the upload. With nodes=2 it has such a link to each, and 270 s, since its patience must
grow on both. Options: blocks=20000 rate=1mbit nodes=1 queue=30
"""

import signal
import subprocess
from pathlib import Path

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import main
from rigs.long_list import LongList
from rigs.remote import API_PORT, remote_flags


async def case(net):
    rig = LongList(net, nodes=opt("nodes", 1), blocks=opt("blocks", 20000))
    nodes = rig.nodes
    await rig.start_nodes()
    follower = await rig.follow(remote_flags(nodes))
    subprocess.run(["ip", "link", "set", "lo", "gso_max_size", "1500"], check=True)
    rate = "1gbit" if CONTROL else opt("rate", "1mbit")
    if len(nodes) > 1:
        # A request that was given up then soon frees its link. The setting is this namespace's.
        Path("/proc/sys/net/ipv4/tcp_wmem").write_text("4096 16384 200000")
    lines = ["qdisc add dev lo root handle 1: htb"]
    for n, node in enumerate(nodes, 1):
        to_api = f"match ip dst {node.host} match ip dport {API_PORT} 0xffff"
        lines += [
            f"class add dev lo parent 1: classid 1:{n} htb rate {rate} quantum 1500",
            f"qdisc add dev lo parent 1:{n} pfifo limit {opt('queue', 30)}",
            f"filter add dev lo parent 1: protocol ip u32 {to_api} flowid 1:{n}",
        ]
    for line in lines:
        subprocess.run(["tc", *line.split()], check=True)
    await rig.lead(nodes)
    await until(rig.has_head, 60)
    node = nodes[0]
    await node.stop(signal.SIGTERM)
    await node.start()
    await until(node.ready, 30)
    await rig.lead(nodes)
    went_on = await within(rig.has_head, 90 if len(nodes) == 1 else 270)
    net.say("the next block came:", went_on, "| it said:", follower.errors().splitlines()[-3:])
    return not went_on


main(case)
