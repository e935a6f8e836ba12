"""An observer's first upstream is cut off, and so never hears of a new slot length. The observer
must take that from its second upstream.    control=1: the first upstream is killed too.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report
from rigs.observers import Observer, keyed


async def case(net):
    *sound, dying = net.members(4)
    leaders(net, 5)
    net.flags = dict(observers=4, owners=1, log_limit="128MiB")
    await net.start(net.nodes)
    first = Observer(net, "first", upstream=keyed(dying), **net.flags)
    first.flags["identity"] = first.key.write(first.folder / "key.json")
    await net.start([first])
    observer = Observer(net, "observer", upstream=[keyed(first), keyed(sound[0])], **net.flags)
    await net.start([observer])
    for node in [dying] + [first] * CONTROL:
        await node.stop()
    change = net.tip() + 30
    for node in sound:
        await node.stop(signal.SIGTERM)
        node.flags["slot_ms"] = ["400", f"200@{change}"]
        await net.start([node])

    async def has_new_length(node):
        return (await report(node))["window"]["slot_ms"] == 200

    await until(lambda: has_new_length(sound[0]), 30)
    holds = await within(lambda: has_new_length(observer), 30)
    net.say((await report(observer))["window"])
    return not holds


main(case)
