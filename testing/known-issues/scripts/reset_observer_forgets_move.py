"""An observer that has followed its upstream's failover must start after `log reset`.

The folder's `upstream-moves` says where the upstream is.
control=1: the same restart, without the reset.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.cluster import Node, light, main
from rigs.commands import cli, last_said


async def case(net):
    light(net)
    net.flags["memory_limit"] = "400MiB"
    primary, other = net.members(2)
    spare = Node(net, "spare", primary=primary.key.text, observers=2)
    primary.flags |= dict(spares=spare.key.text, observers=2)
    net.schedule(lambda slot: other.key)
    unset = dict.fromkeys(["peers", "identity", "schedule", "chain_version", "genesis_unix_ms"])
    observer = Node(net, "observer", upstream=f"{primary.key.text}@{primary.host}:8002", **unset)
    await net.start([primary, other, spare])
    await net.start([observer])
    net.lead([other])
    await net.at(net.tip() + 8)
    await primary.stop()
    assert await spare.set_identity(primary.key)
    await until((observer.data / "upstream-moves").exists, 20)
    await observer.stop(signal.SIGTERM)
    if not CONTROL:
        assert (await cli(net, "log", "reset", "--data-dir", observer.data))[0] == 0
    await observer.start()
    is_ready = await within(observer.ready, 10)
    net.say(last_said(observer))
    return not is_ready


main(case)
