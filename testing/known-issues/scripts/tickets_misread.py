"""Two honest members run, and sixteen listed keys without stake are played by this script.

by=probes  One of those sends the first member probes in the second's name, under its own ticket.
by=notes   They all send the first member notes whose records name the second's address.
           Both exit 1 if the second suspends a ticket. control=1 names the sender itself.
by=clock   A leader whose clock is an hour wrong names the first member as a substitute.
           Exit 1 unless that relays as much as with a right clock, which control=1 has.
by=tail    A whole fragment, whose retransmitter's signature ends in a ticket, comes without one.
           Exit 1 unless it is accepted. control=1 ends it in other bytes.
"""

import hashlib
import socket
import struct

from rigs.basics import CHAIN, CONTROL, now, opt, sleep, until, within
from rigs.cluster import Node, light, listing, main
from rigs.tickets import note, permit, ticket


async def status(node):
    return (await node.command("status"))[1][0]


async def reflect(net, datagrams, relay, victim):
    end = now() + 15
    while now() < end and not (await status(victim))["flood"]["suspensions"]:
        for _ in range(20):
            net.send(datagrams(), [relay])
            await sleep(0.02)
    flood = (await status(victim))["flood"]
    net.say(f"{flood['ticketed_packets']} ticketed packets, {flood['suspensions']} suspensions")
    return flood["suspensions"]


async def probes(net, relay, victim, mocks):
    liar, named = mocks[0].key, (mocks[0] if CONTROL else victim).key
    probe = b"keelway?" + named.public + relay.key.public[:8] + bytes(4) + ticket(liar, relay.key)
    return await reflect(net, lambda: [probe] * 8, relay, victim)


async def notes(net, relay, victim, mocks):
    made = [note(it.key, relay.key, (it if CONTROL else victim).host) for it in mocks]
    return await reflect(net, lambda: made, relay, victim)


async def clock(net, relay, _, mocks):
    leader, member = mocks[0].key, socket.socket(type=socket.SOCK_DGRAM)
    member.bind((mocks[1].host, 8002))
    member.settimeout(2)

    def relayed(clock_error):
        slot, count = net.tip() + 1, 0
        for position, fragment in enumerate(net.block(slot, sets=1, k=32).sets[0].fragments[:31]):
            named = permit(leader, relay.key, slot, 0, position)
            net.send([fragment + named + ticket(leader, relay.key, clock_error)], [relay])
        try:
            while True:
                datagram, (source, _) = member.recvfrom(2000)
                count += source == relay.host and datagram.startswith(fragment[:64])
        except TimeoutError:
            return count

    right, wrong = relayed(0), relayed(0 if CONTROL else 3600)
    net.say(f"of 31 it relayed {right}, and then {wrong}")
    # It is the relay of half of the fragments, and a substitute for the rest.
    assert right >= 24
    return wrong < 24


async def tail(net, relay, _, mocks):
    leader = mocks[0].key
    body = struct.pack("<BQIHIHBH", 0xB6, net.tip(), 0, CHAIN, 0, 1, 0, 88)
    body = body.ljust(1203 - 2 * 64 - 6 * 20, b"\0")
    root = hashlib.sha256(b"\x00SOLANA_MERKLE_SHREDS_LEAF" + body).digest()
    for _ in range(6):
        root = hashlib.sha256(b"\x01SOLANA_MERKLE_SHREDS_NODE" + root[:20] + bytes(20)).digest()
    end = bytes(12) if CONTROL else ticket(leader, relay.key)
    net.send([leader.key.sign(root) + body + bytes(6 * 20 + 52) + end], [relay])

    async def is_accepted():
        return (await status(relay))["outcomes"]["accepted"]

    return not await within(is_accepted, 5)


async def case(net):
    light(net)
    nodes = [Node(net, name) for name in ("relay", "victim")]
    mocks = [Node(net, f"mock{number}") for number in range(16)]
    listing(net, [(it, 10**6) for it in nodes] + [(it, 0) for it in mocks])
    net.schedule(lambda slot: mocks[0].key)
    await net.start(nodes)
    net.send([note(mocks[0].key, nodes[0].key, mocks[0].host)], nodes[:1])

    async def know_all():
        return all([(await status(it))["flood"]["ticket_holders"] >= 3 for it in nodes])

    await until(know_all, 30)
    by = dict(probes=probes, notes=notes, clock=clock, tail=tail)[opt("by", "probes")]
    return await by(net, *nodes, mocks)


main(case)
