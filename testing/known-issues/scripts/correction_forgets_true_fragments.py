"""An RPC names the wrong key for some slots. The host corrects each with `SetEpoch`. Once that has
answered, half of the true leader's k fragments come, and the other half with the next slot.
Forgeries keep the node's helpers at their checks.

  by=udp       or submit: how the true fragments come
  forged=30000 forgeries a second
  slots=200    how many corrections
  busy=3       programs that spin on the same cores
  control=1    the RPC had the right leaders, so `SetEpoch` changes none

Exit 1 if a block does not come, though k positions came after its leader was in force.
"""

import multiprocessing
import socket
import time

from rigs.api import epoch_request
from rigs.basics import CONTROL, now, opt, within
from rigs.blocks import Block, Key
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.readers import story
from rigs.rpc import PlainRpc

BURST = 100


def forge(net, node, end):
    out, count, began, slot = socket.socket(type=socket.SOCK_DGRAM), 0, now(), None
    while opt("forged", 30_000) and now() < end:
        if slot != net.tip():
            slot = net.tip()
            model = Block(Key("forger"), slot + 8, None, sets=1, k=2).sets[0].fragments[0]
        for number in range(count, count := count + BURST):
            out.sendto(model[:32] + number.to_bytes(8) + model[40:], (node.host, 8002))
        time.sleep(max(0, began + count / opt("forged", 30_000) - now()))


def spin(end):
    while now() < end:
        pass


async def give(node, fragments):
    if opt("by", "udp") == "submit":
        return await node.submit(fragments, 10)
    node.net.send(fragments, [node])
    return True


async def case(net):
    keys = leaders(net, 4)
    first = net.tip() + 15
    slots = range(first, first + opt("slots", 200))
    node, end = Node(net, "n0"), net.start_of(slots.stop)
    for target, args in [(forge, (net, node, end))] + [(spin, (end,))] * opt("busy", 3):
        multiprocessing.get_context("fork").Process(target=target, args=args).start()
    rpc = PlainRpc(net)
    rpc.leaders = {} if CONTROL else dict.fromkeys(slots, Key("stranger"))
    node.flags = rpc.flags() | dict(log_limit="64MiB")
    await net.start([node])
    tail, given = Consumer(node, "--from-slot", first), set()
    await net.at(first)
    for slot in slots:
        fragments = net.block(slot, sets=1, k=32).sets[0].fragments
        epoch = epoch_request(slot, dict.fromkeys(keys, 100), [net.leader[slot]])
        assert await node.call("SetEpoch", epoch, 8)
        is_taken = await give(node, fragments[:16])
        await net.at(slot + 1)
        if await give(node, fragments[-16:]) and is_taken:
            given.add(slot)
    await within(lambda: given <= set(tail.blocks), 5)
    lost = sorted(given - set(tail.blocks))
    told = [it for it in tail.events if it["event"] in ("drop", "overload")]
    outcomes = (await node.command("status"))[1][0]["outcomes"]
    net.say(f"lost {len(lost)} of {len(given)}: {lost}; drop or overload events: {len(told)}")
    net.say(32 * len(slots), "true fragments;", [it for it in outcomes.items() if it[1]])
    for slot in lost[:3]:
        before = story(tail, slot)
        await give(node, net.signed[slot].sets[0].fragments[:16])
        came = await within(lambda it=slot: it in tail.blocks, 3)
        net.say(f"slot {slot}: {before}; comes once the first half is given again: {came}")
    return lost


main(case)
