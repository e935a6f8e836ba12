"""Six members. The first copy of each block's second set is lost on the leader's link. Meanwhile
an unlisted address sends the leader unsigned packets with that set's headers.

Exit 1 if the leader sends under half of those sets again. control=1 sends the same packets for
another slot.

Options: blocks=8
"""

import asyncio
import collections
import os
import socket
import struct

from rigs.basics import now, opt, sleep, until
from rigs.cluster import User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    leader, *others = nodes = net.members(6)
    net.schedule(lambda slot: leader.key)
    await net.start(nodes)
    tail = User(others[0])
    repeated, waits = 0, []
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    wire.bind(("lo", 0x800))
    wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
    wire.setblocking(False)
    await sleep(1)

    def copies(fragments):
        seen = collections.Counter()
        while True:
            try:
                packet = wire.recv(1 << 16)
            except BlockingIOError:
                return seen
            if packet[9] == 17 and socket.inet_ntoa(packet[12:16]) == leader.host:
                seen.update((packet[16:20], f) for f in fragments if f in packet)

    for _n in range(opt("blocks", 8)):
        slot = net.tip() + 2
        block = net.block(slot, sets=2)
        lost = block.sets[1].fragments
        await net.at(slot)
        assert await leader.submit(block.sets[0].fragments)
        await sleep(0.1)
        forged = [
            os.urandom(64)
            + f[64:65]
            + struct.pack("<Q", slot + opt("control", 0))
            + f[73:89]
            + os.urandom(len(f) - 89)
            for f in lost
        ]
        net.rules("loss", f"ip saddr {leader.host} udp length > 1000 drop")
        began = now()
        submit = asyncio.ensure_future(leader.submit(lost))
        while now() < began + 0.03:
            net.send(forged, [leader])
            await sleep(0.001)
        assert await submit
        await sleep(0.4)
        repeated += max(copies(lost).values()) > 1
        net.heal("loss")
        await until(lambda: slot in tail.blocks, 10)
        waits.append(round(1000 * (tail.blocks[slot]["at"] - began)))
    net.say(
        f"the leader sent {repeated} of {len(waits)} lost sets again; a member had the "
        f"blocks by repair after {waits} ms"
    )
    return 2 * repeated < len(waits)


main(case)
