"""A member with a `forward-to` address misses a 30 MB block until its slot has left the window, and
then fetches it. It gets SIGTERM once a quarter has been forwarded, and is started again.

Exit 1 if that address gets a fragment twice from one run of the member, or under nine tenths of
them, or if the block never comes. control=1 stops the member only after the `late`. how=kill sends
SIGKILL.
"""

import asyncio
import collections
import signal
import socket
import struct
import threading

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.big_blocks import Big
from rigs.chains import TINY, leaders, send
from rigs.cluster import User, main

KILLS = opt("how", "stop") == "kill"
SETS = 1000
FRAGMENTS = 64 * SETS
SO_RCVBUFFORCE = 33


def count_fragments(sink, of_slot, seen):
    while True:
        variant, slot, index = struct.unpack_from("<BQI", sink.recv(2000).ljust(77), 64)
        if slot == of_slot:
            seen[variant >= 0x80, index] += 1


async def case(net):
    net.flags = dict(window_behind=10, log_limit="512MiB", owners=1)
    node, holder, third = nodes = net.members(3)
    leaders(net)
    sink, address = socket.socket(type=socket.SOCK_DGRAM), net.new_address()
    sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    sink.bind((address, 8002))
    node.flags["forward_to"] = f"{address}:8002"
    await net.start(nodes)
    first = net.tip() + 1
    missed, seen = first + 4, collections.Counter()
    threading.Thread(target=count_fragments, args=(sink, missed, seen), daemon=True).start()
    tail, held = User(node, "--from-slot", first), User(holder, "--from-slot", first)
    net.cut([holder], [node, third])

    async def lead():
        for slot in range(first, 4000):
            await net.at(slot)
            if slot != missed:
                send(net, net.block(slot, **TINY), nodes)
                continue
            net.head = Big(net.leader[slot], slot, net.head, SETS)
            for one in net.head.sets:
                net.send(one.fragments[16:48], [holder])
                await sleep(0.001)

    asyncio.ensure_future(lead())
    await until(lambda: missed in held.blocks and missed in tail.gaps(), 30)
    await sleep(6)
    net.cut([holder], [third])
    if CONTROL:
        await until(lambda: missed in tail.blocks, 40)
    # `until` looks too seldom to stop the node in mid-block.
    deadline = now() + 40
    while len(seen) < FRAGMENTS // 4:
        await sleep(0.001)
        assert now() < deadline
    await node.stop(signal.SIGKILL if KILLS else signal.SIGTERM)
    await sleep(1)
    before, first_run = len(seen), seen.copy()
    assert not net.crashes

    await net.start([node])
    came = await within(lambda: missed in tail.blocks, 40)
    await sleep(3)
    twice = sum(count > 1 for run in (first_run, seen - first_run) for count in run.values())
    net.say(f"of {FRAGMENTS}, {before} came before the stop, {len(seen)} in all, and {twice} twice")
    assert twice or CONTROL or before < FRAGMENTS, "the stop came too late to cut the block short"
    return twice or len(seen) < 0.9 * FRAGMENTS or not came


main(case)
