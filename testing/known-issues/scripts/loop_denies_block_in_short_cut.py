"""An observer follows a member and a second observer, which follows it back. The member is cut off
from its cluster for a few seconds. Meanwhile the observer is asked for a block of another member.

Exit 1 if fetch says `not_found`, or History names a gap for it. A delay or a refusal is right.
  call=fetch|history    both=1 (the second follows the member too)    cut=4 (seconds)
  old=0.7.0 which=second|observer|upstream    control=1 (no loop)
  late=1 (the calls come only once the member says that it is not ready)
"""

import asyncio

from rigs.basics import CONTROL, now, opt, until, within
from rigs.blocks import Block, flat
from rigs.builds import release
from rigs.chains import TINY, chain, leaders
from rigs.cluster import Consumer, main
from rigs.observers import Observer, keyed

OLD = release(opt("old", "")) if opt("old", "") else None


async def case(net):
    upstream, holder, *_ = members = net.members(3)
    leaders(net, 4)
    net.flags = dict(observers=4, owners=1, log_limit="64MiB")
    observer, second = (Observer(net, it, **net.flags) for it in ("observer", "second"))
    for node in observer, second:
        node.flags["identity"] = node.key.write(node.folder / "key.json")
    observer.flags["upstream"] = [keyed(upstream)] + [keyed(second)] * (not CONTROL)
    second.flags["upstream"] = [keyed(upstream)] * opt("both", 0) + [keyed(observer)]
    old = dict(observer=observer, upstream=upstream, second=second)[opt("which", "second")]

    async def start(*nodes):
        await asyncio.gather(*(it.start(OLD if it is old else None) for it in nodes))
        for node in nodes:
            await until(node.ready, 30)

    await start(*members)
    logs, slot = [Consumer(it) for it in members], net.tip() - 20
    block, rival = (Block(net.leader[slot], slot, None, **TINY) for _ in range(2))
    net.head = Block(net.leader[slot + 1], slot + 1, block, **TINY)
    net.cut([holder], [upstream, members[2]])
    for node in members:
        assert await node.submit(flat(block if node is holder else rival))
    await until(lambda: all(slot in it.blocks for it in logs), 10)
    net.heal()
    net.send(flat(net.head), members)
    chain(net, members)
    # Idle connections for transfers close after 5 s. An open one would wait out a short cut.
    await until(lambda: len(logs[0].blocks) > opt("slots", 30), 40)
    await start(observer)
    await start(second)

    async def is_loop():
        return (await second.command("status"))[1][0].get("observers")

    assert CONTROL or await within(is_loop, 30)
    net.cut([upstream], members[1:])

    async def is_unready():
        return not await upstream.ready()

    assert not opt("late", 0) or await within(is_unready, 30)
    words = dict(fetch=block.id, history=slot + 1)
    name, began = opt("call", "fetch"), now()
    call = asyncio.ensure_future(observer.command(name, slot, words[name]))
    await within(call.done, opt("cut", 4))
    net.heal()
    code, lines, said = await call
    gaps = [it for it in lines if it.get("event") == "gap" and it.get("id") == block.id]
    net.say(f"exit {code} after {now() - began:.1f} s", said, gaps)

    async def is_given():
        return (await observer.command("fetch", slot, block.id))[0] == 0

    await until(is_given, 30)
    return "was found" in said or gaps


main(case)
