"""A mock member notes the protocol names that this build and the last release offer when they call
it for repair, a transfer or a greeting. It then offers each one's names to the other. A cluster
would not show a lost name where a node can fall back to a slower protocol.

Exit 1 if the two share no name for one of the three. control=1 has this build on both nodes.
"""

import asyncio
import contextlib

from rigs.basics import CONTROL, within
from rigs.builds import LAST_RELEASE, release
from rigs.chains import leaders
from rigs.cluster import light, main
from rigs.mock_peer import Request, Tls, serve
from rigs.overrides import run_as

OLD = release(LAST_RELEASE)
HUNG_UP = OSError, asyncio.IncompleteReadError


def purpose(name):
    return next((it for it in ("transfer", "greeting") if name.endswith(it)), "repair")


async def case(net):
    light(net)
    new, old, mock = net.members(3)
    leaders(net)
    if not CONTROL:
        run_as(old, OLD)
    offers = {new.host: set(), old.host: set()}

    async def attend(reader, writer):
        def choose(names):
            offers[writer.get_extra_info("peername")[0]].update(names)
            return names[0]

        with contextlib.closing(writer), contextlib.suppress(*HUNG_UP):
            link = await Tls(reader, writer, mock.key).accept(choose)
            while purpose(link.name) != "greeting":
                request = Request(await link.frame())
                await link.send(request.id + serve({}, request))

    async def takes(node, name):
        reader, writer = await asyncio.open_connection(node.host, 8002, local_addr=(mock.host, 0))
        with contextlib.closing(writer), contextlib.suppress(*HUNG_UP):
            return await Tls(reader, writer, mock.key).connect(name)

    await asyncio.start_server(attend, mock.host, 8002)
    await net.start([new, old])
    lacking = False
    for caller, callee in (new, old), (old, new):
        await caller.command("fetch", net.tip() - 1, "11" * 32)
        offered = offers[caller.host]
        await within(lambda: len(set(map(purpose, offered))) == 3, 40)
        shared = [name for name in sorted(offered) if await takes(callee, name)]
        net.say(f"{caller} offers {sorted(offered)}, and {callee} takes {shared}")
        lacking |= len(set(map(purpose, shared))) < 3
    return lacking


main(case)
