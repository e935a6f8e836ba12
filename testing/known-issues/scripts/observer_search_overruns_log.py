"""An observer's upstream is down while 150 blocks are made, which is more than the observer's log
holds, and comes back on a new disk. Nobody follows. A subscriber reads up to the present and leaves
for 20 s, again and again. The blocks' holder is paused until their `gap` has come.

Exit 1 if its cursor is refused, though the live chain is only 100 kB/s. In the control the upstream
comes back only with a short outage (10 blocks). Options: missed=150 patience=130 how=spare pause=0
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, spans, until
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.mock_peer import sign
from rigs.observers import Observer, keyed
from rigs.readers import Reader


async def case(net):
    leaders(net, 4)
    small = dict(window_behind=30, owners=1, log_limit="64MiB")
    net.flags = small | dict(observers=4)
    up, holder, other = nodes = net.members(3)
    holder.flags = dict(log_limit="512MiB")
    if opt("how", "observer") == "spare":
        node = Node(net, "spare", primary=up.key.text)
        up.flags["spares"] = node.key.text
    else:
        node = Observer(net, "observer", upstream=keyed(up), **small)
    await net.start(nodes)
    await net.start([node])

    async def blocks(count, to, sets):
        made = []
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=32, m=1)] * sets).fragments(), to)
            made.append(slot)
        return made

    await blocks(8, nodes, 1)
    for it in (up, other):
        await it.stop()
        it.wipe()
    missed = await blocks(10 if CONTROL else opt("missed", 150), [holder], 30)
    await blocks(32, [holder], 1)
    asyncio.ensure_future(blocks(999, nodes, 1))
    await net.start([up, other])
    if opt("pause", 1):
        holder.pause()
    await until(node.ready, 60)
    net.say("the upstream is back, and missed", spans(missed))
    start, end, left = (), now() + opt("patience", 130), now()
    while now() < end:
        tail, slot = Reader(node, "tail", *start), net.tip()

        def is_current(tail=tail, slot=slot):
            return any(e["event"] == "block" and e["slot"] >= slot for e in tail.events)

        await until(lambda tail=tail: is_current() or tail.code is not None, 30)
        if tail.code is not None:
            net.say(f"after {now() - left:.1f} s away:", tail.errors().splitlines()[-1])
            return True
        old = {e["slot"] for e in tail.events if e["event"] in ("block", "late")} & set(missed)
        gaps = [(e["first_slot"], e["last_slot"]) for e in tail.events if e["event"] == "gap"]
        net.say("old blocks:", spans(old), "gaps:", gaps)
        tail.stop()
        await tail.task
        start, left = ("--cursor", tail.events[-1]["cursor"]), now()
        if holder.paused and any(
            first <= missed[-1] <= last or first <= missed[5] <= last for first, last in gaps
        ):
            holder.resume()
            net.say("the holder is back")
        await sleep(opt("away", 20))
    return False


main(case)
