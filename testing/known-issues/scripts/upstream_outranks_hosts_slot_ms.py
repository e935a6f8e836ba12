"""An observer's host calls `SetEpoch` with slots of 200 ms. Its upstream says that they last 800 ms
from that epoch's first slot on.

Exit 1 if the call succeeds and the upstream's length wins. With control=1 it names no change.
"""

from rigs.api import epoch_request
from rigs.basics import CONTROL, until
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report
from rigs.epochs import SMALL
from rigs.observers import Observer, keyed, lone_upstream
from rigs.rpc import known_tip


async def case(net):
    (key,), first = leaders(net, 1), net.tip() + 20
    lengths = [400] if CONTROL else [400, f"800@{first}"]
    upstream = lone_upstream(net, "upstream", slot_ms=lengths, **SMALL)
    node = Observer(net, "o", upstream=keyed(upstream), **SMALL)
    await net.start([upstream, node])
    epoch = epoch_request(first, {key: 100}, [key] * 1000, 200)
    assert await node.call("SetEpoch", epoch) not in (None, False)

    async def is_in_epoch():
        return await known_tip(node) > first

    await until(is_in_epoch, 30)
    length = (await report(node))["window"]["slot_ms"]
    net.say("slots last", length, "ms")
    return length != 200


main(case)
