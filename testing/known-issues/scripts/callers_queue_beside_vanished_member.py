"""One member's machine has vanished. Several callers ask an observer for one block that nobody has.
Once the first has its answer, another caller asks for a block that all running members hold.

Exit 1 if a call takes over `limit` seconds, or ends in another error than `not_found`.
  callers=10   every=0.1 (seconds)   hops=1   limit=10   control=1 (that machine refuses calls)
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import Block
from rigs.chains import TINY, chain, leaders
from rigs.cluster import Consumer, main
from rigs.observers import Observer, keyed


async def case(net):
    *members, gone = net.members(4)
    leaders(net, 4)
    net.flags = dict(observers=4, window_behind=8, owners=1, log_limit="64MiB")
    await net.start(members)
    log = Consumer(node := members[0])
    chain(net, members)
    await until(lambda: len(log.blocks) > 14, 30)
    for hop in range(opt("hops", 1)):
        node = Observer(net, f"observer{hop}", upstream=keyed(node), **net.flags)
        node.flags["identity"] = node.key.write(node.folder / "key.json")
        await net.start([node])
    if not CONTROL:
        net.cut([gone], members)
    held = net.signed[min(log.blocks)]
    unknown = Block(net.leader[slot := held.slot - 50], slot, None, **TINY)

    async def fetch(block, delay=0):
        await sleep(delay)
        began = now()
        code, _, said = await node.command("fetch", block.slot, block.id)
        is_right = code == 0 if block is held else "was found" in said
        return round(now() - began, 1), None if is_right else f"exit {code}: {said}"

    delays = [it * opt("every", 0.1) for it in range(opt("callers", 10))]
    calls = [asyncio.ensure_future(fetch(unknown, it)) for it in delays]
    await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
    hit = await fetch(held)
    net.say("the held block:", hit)
    misses = await asyncio.gather(*calls)
    errors = [error for _, error in [hit, *misses] if error]
    net.say("the misses:", [took for took, _ in misses], len(errors), "errors", set(errors))
    return errors or max(took for took, _ in [hit, *misses]) > opt("limit", 10)


main(case)
