"""One member's machine has vanished. A caller polls an observer for a block that nobody has yet.
A sound member then logs it, and only after that a new caller asks.

Exit 1 if that one gets `not_found`. In the control, the absent member's machine refuses calls.
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import Block, flat
from rigs.chains import TINY, chain, leaders
from rigs.cluster import Consumer, main
from rigs.observers import Observer, keyed


async def case(net):
    everyone = net.members(3 + opt("gone", 1))
    upstream, holder, _ = members = everyone[:3]
    leaders(net, 4)
    net.flags = dict(observers=4, window_behind=20, owners=1, log_limit="64MiB")
    holder.flags = dict(window_behind=400)
    await net.start(members)
    chain(net, members)
    observer = Observer(net, "observer", upstream=keyed(upstream), **net.flags)
    await net.start([observer])
    log = Consumer(holder)
    if not CONTROL:
        net.cut(everyone[3:], members)
    block = Block(net.leader[slot := net.tip() - 200], slot, None, **TINY)
    began = now()
    said = (await observer.command("fetch", slot, block.id))[2]
    net.say(f"the first call took {now() - began:.1f} s:", said)
    again = asyncio.ensure_future(observer.command("fetch", slot, block.id))
    # Nothing shows from outside that the holder has answered the recheck.
    await sleep(0.3)
    assert await holder.submit(flat(block))
    await until(lambda: slot in log.blocks, 10)
    began = now()
    code, _, said = await observer.command("fetch", slot, block.id)
    net.say(f"exit {code} after {now() - began:.1f} s", said)
    await again
    return "was found" in said


main(case)
