"""A member with a `forward-to` address learns more of a slot that has left the window.

Exit 1 if that address gets a fragment twice, or as follows.
how=proof: a peer that was cut off has another version, and none of it is forwarded.
how=unfinished: the same, but the member has only a few fragments of its own version, and the peer
has both. The proof holds a fragment that the member has already forwarded.
how=restart: as in how=proof, but the member's version is longer and lacks its end. The member
restarts once the slot has closed.
how=trimmed: the member has one set, which its log trims, and the whole block is not forwarded
when it comes late.
how=rival: the member lacks the first set. A larger one comes in order, and gives no `conflict`.

Options: how=proof|unfinished|restart|trimmed|rival
"""

import asyncio
import collections
import signal
import socket
import threading

from rigs.basics import opt, sleep, within
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, main


async def case(net):
    how, keys = opt("how", "proof"), [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    net.flags = dict(window_behind=10, log_limit="256MiB")
    node, holder, third = nodes = net.members(3)
    sink, forwarded = socket.socket(type=socket.SOCK_DGRAM), collections.Counter()
    sink.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
    sink.bind((net.new_address(), 8002))
    node.flags["forward_to"] = "{}:{}".format(*sink.getsockname())
    if how == "trimmed":
        node.flags["log_limit"] = "16MiB"

    def listen():
        while True:
            forwarded[sink.recv(2000)] += 1

    threading.Thread(target=listen, daemon=True).start()
    await net.start(nodes)
    first = net.tip() + 1
    slot = first + 2
    tail, versions = Consumer(node, "--from-slot", first), []

    def whole(block):
        return [bytes(fragment) for one in block.sets for fragment in one.fragments]

    def has(kind):
        return any(e["event"] == kind and e.get("slot") == slot for e in tail.events)

    def split():
        other = Block(net.leader[slot], slot, net.head, k=12 if how == "rival" else 4)
        own = net.block(slot, k=4, sets=4 if how == "restart" else 3)
        versions.extend([own, other])
        net.cut([holder], [node, third])
        of_node, of_holder = {
            "proof": (whole(own), whole(other)),
            "unfinished": (whole(own)[:2], whole(own)[:1] + whole(other)[:1]),
            "restart": (whole(own)[: len(whole(other))], whole(other)),
            "trimmed": (own.sets[1].fragments, whole(own)),
            "rival": (own.sets[1].fragments, []),
        }[how]
        net.send(of_node, [node])
        net.send(of_holder, [holder])
        if how == "trimmed":
            net.cut([node, holder], [third], name="third")

    async def chain():
        for number in range(first, first + 1000):
            await net.at(number)
            if number == slot:
                split()
            elif how == "trimmed" and slot < number < slot + 40:
                for one in net.block(number, sets=20, k=32).sets:
                    net.send(one.fragments, [node])
                    await sleep(0.002)
            else:
                net.send(whole(net.block(number, sets=1, k=2)), nodes)

    leading = asyncio.ensure_future(chain())
    await net.at(slot + (45 if how == "trimmed" else 30))
    own, other = versions
    if how == "restart":
        await node.stop(signal.SIGTERM)
        await node.start()
    net.heal()
    if how == "rival":
        net.send(other.sets[0].fragments, [node])
    is_told = await within(lambda: has("late" if how == "trimmed" else "conflict"), 40)
    await sleep(2)
    leading.cancel()
    counts = [sum(fragment in forwarded for fragment in whole(block)) for block in versions]
    twice = sum(forwarded[fragment] > 1 for fragment in whole(own) + whole(other))
    net.say(f"the event came: {is_told}; forwarded of each version: {counts}; twice: {twice}")
    is_forwarded = counts[0] == len(whole(own)) if how == "trimmed" else counts[1] > 0
    return twice or not is_told or not is_forwarded


main(case)
