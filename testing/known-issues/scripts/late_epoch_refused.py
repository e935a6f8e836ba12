"""Three members on the clock, with default windows, get their epochs by `SetEpoch`. The third
epoch changes the slot length from 400 ms to `ms`.
After that change one member starts again, with a lost data folder or (`how=down`) after an
outage that began before the epoch was known.
Its host gives it every epoch, and repeats what is refused. It must take them, follow the chain
and take its own blocks.
With `control=1` the member is back just before the change.

Options: how=wipe|down ms=200
"""

import asyncio

from rigs.api import epoch_request
from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep, spans, until
from rigs.cluster import Consumer, main


async def case(net):
    how, ms, control, length = opt("how", "wipe"), opt("ms", 200), CONTROL, 32
    start = FIRST - 16
    turn = start + 2 * length
    turned = net.genesis_ms / 1000 + turn * SLOT_S
    net.tip = lambda: turn + int((now() - turned) // (SLOT_S if now() < turned else ms / 1000))
    net.at = lambda slot: sleep(
        max(0, turned + (slot - turn) * (SLOT_S if slot < turn else ms / 1000) - now())
    )
    a, b, c = nodes = net.members(3)
    net.schedule(lambda slot: nodes[slot // 4 % 3].key)
    net.flags = dict(schedule=None, log_limit="256MiB", owners=1)
    taken, refused, lost = set(), set(), []

    def epoch(first):
        keys = [net.leader[slot] for slot in range(first, first + length)]
        return epoch_request(
            first, {n.key: 100 for n in nodes}, keys, ms if first == turn else None
        )

    async def host(n):
        while True:
            for first in range(start, net.tip() + length + 1, length):
                if not n.up or (key := (n.started, first)) in taken:
                    continue
                if (reply := await n.call("SetEpoch", epoch(first))) is False:
                    refused.add(first)
                elif reply is not None:
                    taken.add(key)
                    if n is c:
                        refused.discard(first)
            await sleep(0.1)

    async def lead():
        slot = net.tip()
        while True:
            slot += 1
            await net.at(slot)
            n, before = nodes[slot // 4 % 3], net.head
            if n.up and not await n.submit(net.block(slot, sets=1, k=4).sets[0].fragments):
                net.head = before
                del net.signed[slot]
                lost.append(slot)

    _hosts = [asyncio.ensure_future(host(n)) for n in nodes]
    await net.start(nodes)
    first = net.tip() + 1
    chain = asyncio.ensure_future(lead())
    witness = Consumer(a, "--from-slot", first)
    await net.at(turn - length - 2)
    await c.stop()
    assert (c.started, turn) not in taken
    if how == "wipe":
        await c.start()
        await until(lambda: (c.started, turn) in taken, 8)
        await net.at(turn - 14 if control else turn + 8)
        await c.stop()
        c.wipe()
    await net.at(turn - 10 if control else turn + 10)
    await c.start()
    reader = Consumer(c, "--from-slot", first)
    net.say("the member is back; the length changes at", turn)
    await sleep(10)
    lost.clear()
    await sleep(opt("secs", 20))
    chain.cancel()
    tip = net.tip()
    status = (await c.command("status"))[1][0]
    await sleep(3)
    slots = sorted(net.signed)[:-1]
    assert set(slots) <= set(witness.blocks) and all(net.leader[s] is c.key for s in lost), (
        witness.account(slots)
    )
    net.say(
        f"refused epochs: {spans(refused)}; its tip is {status['window']['tip']} and the "
        f"chain's {tip}; ready: {status['ready']} {status.get('not_ready_reason') or ''}; own "
        f"blocks refused: {len(lost)}"
    )
    net.say(reader.account(slots))
    return (
        refused or lost or abs(status["window"]["tip"] - tip) > 8 or set(slots) - set(reader.blocks)
    )


main(case)
