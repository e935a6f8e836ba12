"""A remote client on a slow link reads a large block from a healthy node.

Exit 1 if it still lacks one after `patience` seconds. The control has no limit on the link.
Options: who=follow|read_blocks|fill rate=400kbit sets=64 (31 kB each) count=1 patience=150
backlog=1 (the client starts after the blocks) quiet=1 (no small live blocks follow)
late=1 (the blocks come after their gap, so the client must fetch them)
"""

import hashlib
import subprocess
import sys

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Version
from rigs.builds import CHECKOUT
from rigs.chains import leaders
from rigs.cluster import main
from rigs.readers import Program
from rigs.remote import API_PORT, open_ports, remote_flags


async def case(net):
    leaders(net, 4)
    who, late = opt("who", "follow"), opt("late", 0)
    net.flags = dict(owners=1, log_limit="256MiB")
    node, other, holder = nodes = net.members(3)
    node.flags, other.flags = dict(window_behind=20), dict(window_behind=20)
    open_ports(net, [node])
    await net.start(nodes)
    folder, first = CHECKOUT / "examples/python", net.tip()
    words = dict(
        read_blocks=[sys.executable, "-B", folder / "read_blocks.py", net.folder / "db"],
        follow=[sys.executable, "-B", folder / "follow.py", first],
        fill=[net.binary, "tail", "--fill", "--json"],
    )[who]
    client = Program(net, who, *words, *remote_flags([node]))
    subprocess.run(["ip", "link", "set", "lo", "gso_max_size", "1500"], check=True)
    chain = []

    async def lead(to, **shape):
        await net.at(slot := net.tip() + 1)
        chain.append(Version(net.leader[slot], slot, chain[-1] if chain else None, **shape))
        for one in chain[-1].sets:
            assert await to.submit(one.fragments)
        return chain[-1]

    def has(block):
        return hashlib.sha256(block.data()).hexdigest() in str(client.lines)

    small = await lead(node, sets=1, k=2)
    assert await within(lambda: has(small), 30), client.errors()
    if not CONTROL:
        for line in [
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:1 htb rate {opt('rate', '400kbit')} "
            "quantum 1500",
            "qdisc add dev lo parent 1:1 pfifo limit 30",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {API_PORT} 0xffff "
            "flowid 1:1",
        ]:
            subprocess.run(["tc", *line.split()], check=True)
    if late:
        net.cut([holder], [node, other])
    large = [
        await lead(holder if late else node, sets=opt("sets", 64), k=32)
        for _ in range(opt("count", 1))
    ]
    while late and "gap" not in str(client.lines):
        await lead(node, sets=1, k=1)
        assert len(chain) < 150
    net.heal()
    if opt("backlog", 0):
        client.stop()
        await sleep(1)
        client = Program(net, "again", *words, *remote_flags([node]))
    began = now()
    while not all(map(has, large)) and now() < began + opt("patience", 150):
        await (sleep(0.4) if opt("quiet", 0) else lead(node, sets=1, k=1))
    lacking = [it.slot for it in large if not has(it)]
    sent = (
        subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
        .split("Sent")[-1]
        .split()[:1]
    )
    net.say(
        f"after {now() - began:.0f} s it lacks {lacking}; {sent} bytes sent for "
        f"{len(large[0].data())} a block; exit {client.code}; "
        f"it said {client.errors()[-300:]!r}"
    )
    return lacking


main(case)
