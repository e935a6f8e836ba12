"""A remote `keelway follow` has printed 20,000 blocks, and its node restarts. Its upload is slow.

Exit 1 if it has not gone on after 90 s, though its request takes 14 s to send. The control has
no limit on the upload. Options: blocks=20000 rate=1mbit
"""

import signal
import subprocess

from rigs.basics import CONTROL, FIRST, opt, until
from rigs.blocks import Key, Version
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Program
from rigs.remote import API_PORT, open_ports, remote_flags


async def case(net):
    key, count = Key("leader"), opt("blocks", 20000)
    write_leaders(net.folder / "schedule.json", dict.fromkeys(range(FIRST + count + 1000), key))
    node = Node(net, "node", tip="host", log_limit="512MiB")
    open_ports(net, [node])
    await node.start()
    await node.set_tip(FIRST)
    assert await until(node.ready, 30)
    words = ["follow", "--json", "--from-slot", FIRST, *remote_flags([node])]
    follower, head = Program(net, "follow", net.binary, *words), None

    async def lead(slots):
        nonlocal head
        blocks = [head := Version(key, slot, head, sets=1, k=1) for slot in slots]
        await node.set_tip(slots[-1])
        assert await node.submit([f for it in blocks for f in it.fragments()], 20)

    def has_head():
        return any(e.get("id") == head.id.hex() for e in follower.lines[-400:])

    for slot in range(FIRST, FIRST + count, 100):
        await lead(range(slot, slot + 100))
    assert await until(lambda: len(follower.blocks()) == count, 60), follower.errors()
    subprocess.run(["ip", "link", "set", "lo", "gso_max_size", "1500"], check=True)
    rate = "1gbit" if CONTROL else opt("rate", "1mbit")
    for line in [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 1500",
        "qdisc add dev lo parent 1:1 pfifo limit 30",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {API_PORT} 0xffff flowid 1:1",
    ]:
        subprocess.run(["tc", *line.split()], check=True)
    await lead([FIRST + count])
    assert await until(has_head, 60)
    await node.stop(signal.SIGTERM)
    await node.start()
    assert await until(node.ready, 30)
    await lead([FIRST + count + 1])
    went_on = await until(has_head, 90)
    net.say("the next block came:", went_on, "| it said:", follower.errors().splitlines()[-3:])
    return not went_on


main(case)
