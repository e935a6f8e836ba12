"""One of eight members is dead. The leader's fragments for one substitute are held back until that
member has the set from the other relays.

Exit 1 if it then leaves out over two fragments that it was named for. control=1 keeps the other
relays' fragments from it instead.
"""

import socket

from rigs.basics import opt, sleep
from rigs.cluster import main
from rigs.network import DATAGRAM_SIZES


def datagrams(wire):
    """The source, destination and bytes of each captured fragment."""
    while True:
        try:
            packet = wire.recv(1 << 16)
        except BlockingIOError:
            return
        ends, body = [socket.inet_ntoa(packet[at : at + 4]) for at in (12, 16)], packet[28:]
        if size := next((it for it in DATAGRAM_SIZES if len(body) % it == 0), None):
            yield from ((*ends, body[at : at + size]) for at in range(0, len(body), size))


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    leader, dead, slow, *others = nodes = net.members(8)
    net.schedule(lambda slot: leader.key)
    await net.start(nodes)
    await dead.stop()
    await sleep(4)
    unheard = others if opt("control", 0) else [leader]
    net.rules("held", net.way(unheard, [slow]) + " udp length > 1200 drop")
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
    wire.setblocking(False)
    named, seen = set(), []
    for slot in range(net.tip() + 1, net.tip() + 17):
        await net.at(slot)
        assert await leader.submit(net.block(slot, sets=1, k=32).sets[0].fragments)
        await sleep(0.05)
        new = list(datagrams(wire))
        held = {data for *ends, data in new if ends == [leader.host, slow.host]}
        net.send(list(held), [slow])
        named |= {data[:1203] for data in held if len(data) in (1203 + 20, 1228 + 20)}
        await sleep(0.1)
        seen += [*new, *datagrams(wire)]
    await sleep(1)
    passed_on = {
        data[:1203] for source, _, data in [*seen, *datagrams(wire)] if source == slow.host
    }
    net.say(f"it passed on {len(named & passed_on)} of {len(named)} fragments with a permit")
    assert len(named) >= 64
    return len(named - passed_on) > 2


main(case)
