"""A connection that is passed through proves nothing, and peers follow a moved node.

Input: four members. One moves. Whoever now has its old address (another tenant of that machine,
say) passes TCP connections on to the new one, and drops UDP.

Right: within 20 s the peers send their fragments to the new address. control=1: nothing listens
at the old address.
"""

import asyncio
import collections
import signal

from rigs.basics import opt, sleep
from rigs.cluster import Node, light, main
from rigs.commands import place
from rigs.network import Capture, metrics


async def case(net):
    light(net)
    old, *others = members = net.members(4)
    net.schedule(lambda slot: others[slot // 4 % 3].key)
    await net.start(members)
    net.lead(members, sets=2)
    await old.stop(signal.SIGTERM)
    new = Node(net, "new", old.key)
    new.flags["metrics"] = f"{new.host}:9102"

    async def carry(reader, writer):
        try:
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            writer.close()

    async def attend(reader, writer):
        try:
            theirs = await asyncio.open_connection(new.host, 8002, local_addr=(old.host, 0))
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, theirs[1]), carry(theirs[0], writer))

    if not opt("control", 0):
        await asyncio.start_server(attend, old.host, 8002)
    await new.start()
    capture = Capture()
    await sleep(20)
    capture.seen.clear()
    await sleep(3)
    to = collections.Counter(d.to for d in capture.fragments())
    page = await metrics(new)
    net.say(
        await place(new),
        (
            f"; fragments in 3 s: {to[old.host]} to the old address, {to[new.host]} to the new "
            f"one; {page['repaired_sets_total']:.0f} of {page['recoveries_total']:.0f} sets "
            "came by repair"
        ),
    )
    return not to[new.host]


main(case)
