"""A `keelway tail` is run once and ended. The log, which holds about 37 blocks, then takes `behind`
more. The node is stopped, misses `missed` blocks and starts, and a stock client calls `Follow`.
Exit 1 if a range or a block is not what the leader signed, or if a block is lacking. In the control
no `tail` is run.

With how=cut the node has run for over 30 s, and is only cut off.

Options: behind=30 missed=20 how=stop|cut
"""

import asyncio
import collections
import signal

from rigs.basics import CONTROL, opt, sleep, spans, until, within
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.mock_peer import sign
from rigs.remote import channel, load_api


async def case(net):
    messages, services = load_api()
    leaders(net, 4)
    net.flags = dict(window_behind=8, owners=1, log_limit="64MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)

    async def blocks(count, to, sets=48):
        made = []
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            made.append(sign(net, slot, shapes=[dict(k=32, m=1)] * sets))
            net.send(made[-1].fragments(), to)
        return made

    is_cut = opt("how", "stop") == "cut"
    await sleep(20 * is_cut)
    once = None if CONTROL else Consumer(node, name="once")
    await blocks(3, nodes)
    if once:
        await until(lambda: len(once.blocks) == 3, 5)
        await once.stop()
    await blocks(opt("behind", 30), nodes)
    await sleep(0.5)
    if is_cut:
        net.cut([node], [holder])
    else:
        await node.stop(signal.SIGTERM)
    missed = await blocks(opt("missed", 20), [holder])
    asyncio.ensure_future(blocks(999, nodes, sets=1))
    await sleep(4)
    if not is_cut:
        await net.start([node])
    data, sizes = collections.defaultdict(bytes), {}

    async def follow():
        async with channel(node) as way:
            request = messages.FollowRequest(from_slot=missed[0].slot)
            async for batch in services.KeelwayStub(way).Follow(request):
                for event in batch.events:
                    if event.HasField("range"):
                        data[event.range.slot] += event.range.data
                    elif event.HasField("block"):
                        sizes[event.block.slot] = event.block.bytes

    follower = asyncio.ensure_future(follow())
    net.heal()
    await within(lambda: follower.done() or all(it.slot in sizes for it in missed), 25)
    lacking = [it.slot for it in missed if it.slot not in sizes]
    signed = {slot: b"".join(net.signed[slot].payloads) for slot in sizes}
    wrong = [s for s in sizes if data[s] != signed[s] or sizes[s] != len(signed[s])]
    net.say(f"of {len(sizes)} blocks, wrong: {spans(wrong)}; lacking: {spans(lacking)}")
    for slot in wrong[:1]:
        net.say(
            f"slot {slot}: signed are {len(signed[slot])} bytes, {signed[slot][:8].hex()}...;"
            f" the follower got {len(data[slot])}, {data[slot][:8].hex()}..."
        )
        images = b"".join(it.image for it in net.signed[slot].sets)
        net.say("those are its sets' images:", data[slot] == images)
    if follower.done():
        net.say("the call ended:", follower.exception())
    return wrong or lacking or follower.done()


main(case)
