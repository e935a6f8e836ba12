"""A node starts on an RPC that is 2,500 slots behind, so the first blocks are held.

Exit 1 if one is lost (RP5).
  forged=N    so many forgeries come in a second, from the leaders' address if spoofed=1
  judge=word  exit 1 only if no `overload` tells of the loss
  liars=N     so many keys each sign four slots of their own first
  sets=1 k=4 memory=256MiB      control=1: the RPC is 100 slots behind
"""

import asyncio
import random

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import Key, any_set, flat
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.rpc import MockRpc


async def case(net):
    keys, first = [Key(f"leader{n}") for n in range(8)], 3600
    net.leader = {slot: keys[slot // 4 % 8] for slot in range(6000)}
    lies, slots = [], range(first, first + opt("slots", 12))
    for n in range(4 * opt("liars", 0)):
        slot = 3200 + n // 4 * 16 + n % 4
        net.leader[slot] = Key(f"liar{n // 4}")
        lies.append(any_set(net.leader[slot], slot, 1, 1, last=True).data[0])
    blocks = [net.block(slot, sets=opt("sets", 1), k=opt("k", 4)) for slot in slots]
    net.genesis_ms = int(1000 * (now() - (first - 3) * 0.4))
    rpc = MockRpc(net)
    rpc.epoch, rpc.slot = 2000, lambda: net.tip() - (100 if CONTROL else 2500)
    node = Node(net, "node", rpc=rpc.url, schedule=None, genesis_unix_ms=None, owners=1)
    node.flags |= dict(log_limit="512MiB", memory_limit=opt("memory", "256MiB"))
    await net.start([node])
    tail = Consumer(node, "--from-slot", first)

    async def forge(rate):
        began, sent, one = now(), 0, flat(blocks[0])[0]
        bad = [keys[0].key.sign(b"%d" % n) + one[64:] for n in range(500)]
        while rate and now() < began + 7:
            net.send(
                random.sample(bad, 20), [node], "127.0.1.1" if opt("spoofed", 0) else "127.0.1.2"
            )
            sent += 20
            await sleep(began + sent / rate - now())

    forger = asyncio.ensure_future(forge(opt("forged", 0)))
    wanted = set(slots)
    for block in blocks:
        await net.at(block.slot)
        if block.slot == first:
            net.send(lies, [node])
        for one in block.sets:
            net.send(one.fragments, [node])
            await sleep(0.001)
    await forger
    has_all = await until(lambda: wanted <= set(tail.blocks), 15)
    status = await report(node)
    net.say(tail.account(wanted))
    net.say({k: v for k, v in status["outcomes"].items() if v})
    overloads = sum(it["event"] == "overload" for it in tail.events)
    net.say("overloads:", overloads, net.crashes)
    if opt("judge", "blocks") == "word":
        return not (has_all or overloads) or net.crashes
    return not has_all or net.crashes


main(case)
