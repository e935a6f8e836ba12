"""A log on a disk of its own must not be trimmed because the data folder's disk is full.

control=1: the data folder's disk keeps its room.
"""

import shutil

from rigs.basics import CONTROL, now, within
from rigs.cluster import Consumer, Node, main
from rigs.commands import run, served, warnings
from rigs.disks import fill_disk, give_disk


async def case(net):
    node = Node(net, "node", owners=1, log_limit="42MiB", window_behind=10)
    give_disk(node, 16)
    log = node.data / "log"
    log.mkdir(parents=True)
    run("mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", log).check_returncode()
    net.schedule(lambda slot: node.key)
    await net.start([node])
    consumer = Consumer(node)

    def mib():
        return shutil.disk_usage(log).used >> 20

    # `lead` skips no slot, so it would fall out of the window on a busy machine.
    deadline = now() + 120
    while mib() < 28:
        assert now() < deadline, f"the log has only {mib()} MiB"
        await net.at(slot := net.tip() + 1)
        for one in net.block(slot, sets=8, k=32).sets:
            await node.submit(one.fragments)
    net.lead([node], sets=1, k=4)
    before, first, oldest = mib(), sorted(consumer.blocks)[:20], min(log.glob("*.segment"))
    if not CONTROL:
        fill_disk(node)
    last = net.tip() + 150
    await within(lambda: not oldest.exists() or last in consumer.blocks, 90)
    await net.at(net.tip() + 10)
    got, said = await served(node, first)
    net.say(f"the log went from {before} to {mib()} MiB; it gives {len(got)} of 20 blocks", said)
    net.say([it["name"] for it in await warnings(node)])
    return got != first


main(case)
