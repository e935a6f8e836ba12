"""Several senders give a node with six workers each fragment several times, in random order and
among forgeries with true signatures. Every other slot's leader lies, each in another way.

Exit 1 if an honest block does not come whole, a lie is not proved, or `forward-to` gets a forgery,
a fragment twice, or not all of an honest block. Exit 2 if the socket lost packets.
"""

import collections
import multiprocessing
import random
import socket
import struct
import time

from rigs.basics import SLOT_S, now, opt, sleep, until, within
from rigs.big_blocks import Big
from rigs.blocks import Block, flat, make_set
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.records import Recorder

SENDERS, SLOTS, SINK = 3, opt("slots", 24), ("127.0.0.2", 9000)
SO_RCVBUFFORCE = 33
RNG = random.Random(opt("seed", 1))


def forge(fragment):
    at = RNG.randrange(90, len(fragment))
    return fragment[:at] + bytes([fragment[at] ^ 1]) + fragment[at + 1 :]


def lie(net, block, k):
    """The kind, and the fragments of one more set."""
    true, key = RNG.choice(block.sets[1:]), net.leader[block.slot]
    kind, start = RNG.choice(
        [("equivocation", true.start)] * 3
        + [("overlap", true.start + 1)] * (k > 1)
        + [("past_end", block.sets[-1].end)]
    )
    chained = bytes.fromhex(block.id if kind == "past_end" else true.chained)
    rival, _ = make_set(key, block.slot, k, start, chained, 1, False, RNG)
    return kind, RNG.sample(rival.fragments, RNG.choice([2, max(k, 2), 2 * k]))


def send(plan, to):
    udp = socket.socket(type=socket.SOCK_DGRAM)
    for at, packets in plan:
        time.sleep(max(0, at - now()))
        for packet in packets:
            udp.sendto(packet, to)


def listen(udp, pipe):
    got = collections.Counter()
    while (packet := udp.recv(2000)) != b"end":
        got[packet] += 1
    pipe.send(got)


def name(fragment):
    variant, slot, index = struct.unpack_from("<BQI", fragment, 64)
    return slot, variant >= 0x80, index


async def case(net):
    leaders(net, 5)
    net.versions, first = collections.defaultdict(list), net.tip() + 1
    lies, signed, bursts = {}, set(), []
    for slot in range(first, first + SLOTS):
        k = RNG.choice([1, 2, 8, 32, 32])
        sets = min(opt("packets", 4000) // (2 * k), 300)
        block = net.head = (Big if k > 1 else Block)(net.leader[slot], slot, net.head, sets, k=k)
        net.versions[slot].append(block)
        true = [f for one in block.sets for f in RNG.sample(one.fragments, k + (k + 1) // 2)]
        timed = [(at + RNG.expovariate(1 / 60), f) for at, f in enumerate(true) for _ in range(3)]
        timed += [(at + RNG.gauss(0, 60), forge(f)) for at, f in enumerate(true) if at % 4 == 0]
        signed.update(flat(block))
        if slot % 2:
            lies[slot], rival = lie(net, block, k)
            at = RNG.uniform(0, 1.3) * len(true)
            timed += [(at + RNG.random() * 50, f) for f in rival]
            net.versions[slot].append(block)
            signed.update(rival)
        bursts.append([f for _, f in sorted(timed)])

    sink = socket.socket(type=socket.SOCK_DGRAM)
    sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    sink.bind(SINK)
    result, pipe = multiprocessing.Pipe()
    multiprocessing.Process(target=listen, args=(sink, pipe)).start()
    node = Node(
        net, "n0", log_limit="256MiB", owners=6, forward_to="{}:{}".format(*SINK), tip="host"
    )
    await node.start()
    await node.set_tip(first + SLOTS - 10)
    await until(node.ready, 10)
    kinds = dict(tail=["tail"], early=["follow", "--early"])
    users = [Recorder(net, it, [node], *kinds[it], "--from-slot", first) for it in kinds]
    began, senders = now() + 1, []
    for number in range(SENDERS):
        plan = [(began + at // 2 * SLOT_S, it[number::SENDERS]) for at, it in enumerate(bursts)]
        senders.append(multiprocessing.Process(target=send, args=(plan, (node.host, 8002))))
        senders[-1].start()
    await until(lambda: not any(it.is_alive() for it in senders), 60)

    def lacks(user):
        proved = {e["slot"] for e in user.events if e["event"] == "conflict" and e["proof"]}
        whole = {slot for slot, _ in user.blocks}
        return {slot for slot in net.versions if slot not in (proved if slot in lies else whole)}

    await within(lambda: not any(map(lacks, users)), 15)
    await sleep(1)
    sink.sendto(b"end", SINK)
    got = result.recv()
    honest = [f for slot, (it, *rival) in net.versions.items() if not rival for f in flat(it)]
    faults = dict(
        forged=[name(f) for f in got if f not in signed and name(f)[0] not in lies],
        twice=[name(f) for f, times in got.items() if times > 1],
        unsent=[name(f) for f in honest if f not in got],
        crashed=[node.process.poll()] * (node.process.poll() is not None),
    )
    for user in users:
        # A set that breaks a rule may come before the one that shows it.
        faults[user.name] = [it for it in user.faults if not any(f": {s}," in it for s in lies)]
        faults[user.name + " lacks"] = [(slot, lies.get(slot)) for slot in sorted(lacks(user))]
    net.say(f"{sum(map(len, bursts))} packets, {len(got)} passed on", dict(users[0].counts))
    print({kind: (len(it), it[:4]) for kind, it in faults.items() if it})
    assert not users[0].counts["overload"], "the node lost packets"
    return any(faults.values())


main(case)
