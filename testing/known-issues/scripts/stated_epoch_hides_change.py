"""An observer's host gives one short epoch with the true 400 ms. Within it, the chain goes to
200 ms, as the upstream says. The epoch ends, and the upstream gives all further leaders.

Exit 1 if the observer still has 400 ms after that epoch, also after a restart.
control=1 states no length in the epoch.
"""

import signal

from rigs.api import epoch_request
from rigs.basics import CONTROL, until
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report, warnings
from rigs.epochs import SMALL
from rigs.observers import Observer, keyed, lone_upstream
from rigs.rpc import known_tip


async def case(net):
    (key,), first = leaders(net, 1), net.tip() + 20
    upstream = lone_upstream(net, "upstream", slot_ms=[400, f"200@{first + 10}"], **SMALL)
    node = Observer(net, "o", upstream=keyed(upstream), **SMALL)
    await net.start([upstream])
    await net.start([node])
    epoch = epoch_request(first, {key: 100}, [key] * 32, *[400] * (not CONTROL))
    assert await node.call("SetEpoch", epoch) not in (None, False)

    async def length_at(slot):
        async def is_there():
            return await known_tip(node) > slot

        await until(is_there, 60)
        length = (await report(node))["window"]["slot_ms"]
        names = [it["name"] for it in await warnings(node)]
        net.say(slot - first - 32, "slots after the epoch, slots last", length, "ms", names)
        return length

    before = await length_at(first + 60)
    await node.stop(signal.SIGTERM)
    await net.start([node])
    return (before, await length_at(first + 80)) != (200, 200)


main(case)
