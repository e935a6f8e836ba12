"""An observer's own `--slot-ms 400` must win over an upstream's.

control=1: `--slot-ms 401`.
"""

from rigs.api import fields
from rigs.basics import CONTROL, sleep
from rigs.cluster import Node, light, main
from rigs.rpc import WINDOW_FIELD

SLOT_MS_FIELD = 7


async def case(net):
    light(net)
    net.flags["memory_limit"] = "400MiB"
    upstream = Node(net, "up", observers=1, slot_ms=2000, memory_limit="400MiB")
    upstream.flags["identity"] = upstream.key.write(upstream.folder / "key")
    net.schedule(lambda slot: upstream.key)
    own = 401 if CONTROL else 400
    observer = Node(net, "observer", slot_ms=own, genesis_unix_ms=None, schedule=None)
    observer.flags["upstream"] = f"{upstream.key.text}@{upstream.host}:8002"
    await net.start([upstream])
    await net.start([observer])
    await sleep(2)
    used = fields((await observer.status())[WINDOW_FIELD])[SLOT_MS_FIELD]
    net.say(f"--slot-ms {own} gives slots of {used} ms")
    return used != own


main(case)
