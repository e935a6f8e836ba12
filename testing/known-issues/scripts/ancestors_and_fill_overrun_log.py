"""A member is stopped while 180 blocks are made, which is more than its log holds. It starts, and a
local follower gets them. About 10 s after the start, a new `tail` asks for the start's slot.

Exit 1 if that is refused, though the last 30 s are to be spared. The control has no follower.
  how=cut or known=1 (the `tail` has been there before)   trace=1
"""

import asyncio
import signal

from rigs.basics import CONTROL, now, opt, spans, until
from rigs.chains import leaders
from rigs.cluster import main
from rigs.mock_peer import sign
from rigs.readers import Reader


async def case(net):
    is_cut = opt("how", "start") == "cut"
    leaders(net, 4)
    net.flags = dict(window_behind=opt("window", 30), owners=1, log_limit=opt("log", "128MiB"))
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="512MiB")
    await net.start(nodes)

    async def blocks(count, to, sets=48):
        made = []
        for _ in range(count):
            await net.at(slot := net.tip() + 1)
            net.send(sign(net, slot, shapes=[dict(k=32, m=1)] * sets).fragments(), to)
            made.append(slot)
        return made

    tail = Reader(node, "tail") if is_cut or opt("known", 0) else None
    first = await blocks(opt("before", 8), nodes)
    follower = None if CONTROL else Reader(node, "follow", "--from-slot", first[-1])
    for reader in filter(None, [tail, follower]):
        await until(lambda it=reader: it.of(first[-1], "block"), 10)
    if is_cut:
        net.cut([node], [holder])
    else:
        await node.stop(signal.SIGTERM)
    missed = await blocks(opt("missed", 180), [holder], opt("sets", 30))
    await blocks(opt("window", 30) + 2, [holder], sets=1)
    back_at, began = net.tip() + 1, now()
    if tail:
        tail.stop()
        await tail.task
    net.heal()
    asyncio.ensure_future(blocks(999, [holder], sets=1))
    if not is_cut:
        await net.start([node])
    if follower:
        await until(lambda: set(missed) <= {s for s, _ in follower.blocks()}, 40)
        marked = {e["slot"] for e in follower.events if e.get("unlogged")}
        net.say(f"the follower has {spans(missed)}. Unlogged: {spans(marked)}")
        if opt("trace", 0):
            came = [e for e in follower.events if e["event"] == "block" and e["slot"] in missed]
            net.say(*(f"{e['slot']}@{e['at'] - began:.2f}" for e in came))
    # Nothing shows from outside that a fill has used up its share.
    await net.at(back_at + 20)
    start = ("--cursor", tail.events[-1]["cursor"]) if tail else ("--from-slot", back_at)
    back = Reader(node, "tail", *start)
    await until(lambda: back.events or back.code is not None, 10)
    said = back.code and back.errors().splitlines()[-1]
    net.say(f"{now() - began:.1f} s after slot {back_at}, the tail's refusal:", said)
    return back.code


main(case)
