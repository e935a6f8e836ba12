"""One of eight members is dead. In each block, the members get the first set's authentic fragments
with junk as long as a permit, just before the leader submits that block.

Exit 1 if the substitutes then pass on under nine tenths of the second set's fragments that the
leader gave them with a real permit. control=1 sends the same fragments without the junk.
leader=old runs the leader on the last release.

Options: blocks=8
"""

import os
import socket

from rigs.basics import opt, sleep
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import User, main
from rigs.overrides import run_as

PERMIT_AND_TICKET = 8 + 12
OLD = release(LAST_RELEASE) if opt("leader", "new") == "old" else None


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    leader, dead, *others = nodes = net.members(8)
    net.schedule(lambda slot: leader.key)
    if OLD:
        run_as(leader, OLD)
    await net.start(nodes)
    tail = User(others[0])
    await dead.stop()
    await sleep(4)
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
    wire.setblocking(False)
    permitted, passed_on = set(), set()

    def read():
        while True:
            try:
                packet = wire.recv(1 << 16)
            except BlockingIOError:
                return
            source, data = socket.inet_ntoa(packet[12:16]), packet[28:]
            for fragment in second if packet[9] == 17 else []:
                if fragment not in data:
                    continue
                has_permit = len(data) % (len(fragment) + PERMIT_AND_TICKET) == 0
                if source == leader.host and has_permit:
                    permitted.add(fragment)
                elif source in {n.host for n in others}:
                    passed_on.add(fragment)

    for slot in range(net.tip() + 1, net.tip() + 1 + opt("blocks", 8)):
        await net.at(slot)
        block = net.block(slot, sets=2)
        second = block.sets[1].fragments
        junk = 0 if opt("control", 0) else 8
        net.send([f + os.urandom(junk) for f in block.sets[0].fragments], others)
        await sleep(0.05)
        for one in block.sets:
            assert await leader.submit(one.fragments)
        await sleep(0.2)
        read()
    net.say(
        (
            f"members passed on {len(permitted & passed_on)} of {len(permitted)} "
            "fragments with a real permit |"
        ),
        tail.account(net.signed),
    )
    assert len(permitted) >= 8
    # Permits go to relays too. Of a set, about seven go to other members as substitutes.
    to_substitutes = min(len(permitted), 7 * opt("blocks", 8))
    return len(permitted - passed_on) > 0.1 * to_substitutes


main(case)
