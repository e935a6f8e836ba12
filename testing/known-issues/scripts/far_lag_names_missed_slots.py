"""A node starts on an RPC that is 2,500 slots behind, and blocks come while it looks for the chain.

Exit 1 if it lacks one of those without `overload` and without naming its slot, or lacks one that
came after the first 6.4 s.
  peers=2     other members go by the clock, so it must repair them all
  forged=N    so many forgeries come in a second, from the leaders' address
  liars=N     so many keys each sign four slots of their own first
  sets=1 k=4 memory=256MiB
"""

import asyncio
import random

from rigs.basics import now, opt, sleep, until, within
from rigs.blocks import Key, any_set, flat
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.rpc import MockRpc, known_tip


async def case(net):
    keys, first = [Key(f"leader{n}") for n in range(8)], 3600
    net.schedule(lambda slot: keys[slot // 4 % 8])
    lies, slots = [], range(first, first + 30)
    for n in range(4 * opt("liars", 0)):
        slot = 3200 + n // 4 * 16 + n % 4
        net.leader[slot] = Key(f"liar{n // 4}")
        lies.append(any_set(net.leader[slot], slot, 1, 1, last=True).data[0])
    blocks = [net.block(slot, sets=opt("sets", 1), k=opt("k", 4)) for slot in slots]
    net.genesis_ms = int(1000 * (now() - (first - 3) * 0.4))
    rpc = MockRpc(net)
    rpc.epoch, rpc.slot = 2000, lambda: net.tip() - 2500
    net.flags |= dict(owners=1, log_limit="512MiB", memory_limit=opt("memory", "256MiB"))
    nodes = net.members(1 + peers) if (peers := opt("peers", 0)) else [Node(net, "node")]
    node = nodes[0]
    node.flags = dict(rpc=rpc.url, schedule=None, genesis_unix_ms=None)
    await asyncio.gather(*(it.start() for it in nodes))
    await until(lambda: known_tip(node), 30)
    tail = Consumer(node, "--from-slot", first)

    async def forge(rate):
        began, sent, one = now(), 0, flat(blocks[0])[0]
        bad = [keys[0].key.sign(b"%d" % n) + one[64:] for n in range(500)]
        while rate and net.tip() <= slots[-1]:
            net.send(random.sample(bad, 20), [node], "127.0.1.1")
            sent += 20
            await sleep(began + sent / rate - now())

    forger = asyncio.ensure_future(forge(opt("forged", 0)))
    for block in blocks:
        await net.at(block.slot)
        if block.slot == first:
            net.send(lies, [node])
        for one in block.sets:
            net.send(one.fragments, nodes)
            await sleep(0.001)
    await forger
    await until(node.ready, 30)
    owed = set(slots if peers else slots[17:])
    has_owed = await within(lambda: owed <= set(tail.blocks), 15)
    missed = (await report(node))["missed_at_start"]
    named = range(missed["first"], missed["last"] + 1) if missed else []
    has_overload = any(it["event"] == "overload" for it in tail.events)
    net.say(tail.account(net.signed), "; named:", named, "; overload:", has_overload, net.crashes)
    is_told = all(has_overload and slot in named for slot in set(slots) - set(tail.blocks))
    return not (has_owed and is_told) or net.crashes


main(case)
