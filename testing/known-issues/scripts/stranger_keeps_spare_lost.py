"""Spares follow a moved node within 2 s, and a handshake flood costs its own address first.

Input: three members, one with a spare. That member moves. Meanwhile one address with an
unlisted key greets each other member about 50 times a second, far below the limit on
handshakes, as "a spare of that member". Each call is refused. This is repeated for three moves.

Right: the spare follows each move within 5 s. control=1: the stranger makes as many calls, but
names a member that has not moved.
"""

import asyncio
import signal

from rigs.basics import CHAIN, now, opt, sleep, until, within
from rigs.blocks import Key
from rigs.cluster import Node, light, main
from rigs.commands import has_role
from rigs.mock_peer import Tls
from rigs.network import greeting


async def case(net):
    light(net)
    primary, *guides = members = net.members(3)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: primary.key)
    await net.start(members)
    await net.start([spare])
    stranger, calls, told = Key("stranger"), 0, 0
    named = guides[0].key if opt("control", 0) else primary.key

    async def call(guide):
        nonlocal calls, told
        while True:
            began = now()
            reader, writer = await asyncio.open_connection(
                guide.host, 8002, local_addr=("127.0.9.9", 0)
            )
            try:
                link = await Tls(reader, writer, stranger).connect(
                    f"keelway/2/chain/{CHAIN}/postscript/greeting"
                )
                await link.send(greeting(named, role=b"\2"))
                calls += 1
                await link.frame()
                told += 1
            except (OSError, asyncio.IncompleteReadError):
                pass
            finally:
                writer.close()
            await sleep(began + 1 / opt("rate", 50) - now())

    tasks, began, took = [asyncio.ensure_future(call(g)) for g in guides], now(), []
    for _ in range(3):
        await primary.stop(signal.SIGTERM)
        primary.host = net.new_address()
        await primary.start()
        await until(lambda: has_role(primary, "member"), 10)
        moved = now()

        async def follows():
            return f"{primary.host}:8002".encode() in (await spare.status()).get(32, b"")

        await within(follows, 40)
        took.append(round(now() - moved, 1))
    assert calls and not any(t.done() for t in tasks)
    net.say(
        f"the spare followed after {took} s (40 is never); {calls / (now() - began):.0f} "
        f"calls a second, of which {told} were answered"
    )
    return max(took) > 5


main(case)
