"""A member with a small log joins, and its only peer serves it slowly. Live blocks meanwhile fill
most of its log. No consumer may get an event before it has caught up. The control has a large log.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import main
from rigs.readers import Reader


async def case(net):
    leaders(net)
    net.flags = dict(owners=1, log_limit="256MiB")
    holder, node = nodes = net.members(2)
    node.flags = {} if CONTROL else dict(log_limit="8MiB")
    await net.start(nodes)
    await node.stop()
    chain(net, nodes, sets=6, k=32)
    await sleep(8)
    net.throttle([holder], "512kbit", "src")
    await node.start()
    words = ["tail"], ["tail", "--live"], ["follow", "--live"]
    readers = [Reader(node, *it) for it in words]
    await within(lambda: any(it.events for it in readers), 20)
    await sleep(2)
    counts = {it.name: len(it.events) for it in readers}
    code, _, error = await node.command("history", min(net.signed), min(net.signed), patience=5)
    assert code != 0 and not await node.ready(), "it has caught up"
    net.say("events:", counts, "| history:", error[-120:])
    return any(counts.values())


main(case)
