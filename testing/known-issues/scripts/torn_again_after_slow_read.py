"""A power cut tears a set. It comes back while a subscription's read of its place is still under
way.

  nodes=1    with 3, the node is a member, and its peers get the set when it does
  ms=300     how late the drive answers that one read
  control=1  the drive answers it at once

Exit 1 if the block is whole on the disk, and 30 s later the subscription has no `late` or a new
follower no `block`.
"""

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.commands import said
from rigs.disks import Drive
from rigs.readers import Reader
from rigs.torn_sets import torn_count, wrap_log


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="8MiB")
    node, *peers = nodes = (
        net.members(opt("nodes", 1)) if opt("nodes", 1) > 1 else [Node(net, "n0")]
    )
    with Drive(node, 64) as drive:
        await net.start(nodes)
        await wrap_log(net, nodes)
        await sleep(1)
        block = net.block(slot := net.tip() + 1)
        await net.at(slot)
        if peers:
            net.cut([node], peers)
        for one in block.sets[:-1]:
            net.send(one.fragments, nodes)
        await sleep(0.1)
        await drive.cut_during(block.sets[-1])
        net.heal()
        assert torn_count(node) == 1, "no set was torn"
        await net.start([node])
        await sleep(1)
        reads = drive.reads()
        # The first read is ahead of its use, and is made again when its checksum fails.
        if not CONTROL:
            drive.tell("late", opt("ms", 300), 2)
        readers = [Reader(node, "tail", "--from-slot", slot)]
        deadline = now() + 5
        while drive.reads() < reads + 2:
            assert now() < deadline, "the set was not read"
            await sleep(0.001)
        if CONTROL:
            await sleep(0.3)
        net.send(block.sets[-1].fragments, nodes)
        assert await within(lambda: said(node, "whole again"), 5), "the set did not come back"
        await sleep(1)
        began = now()
        assert torn_count(node) == 0
        readers.append(Reader(node, "follow", "--from-slot", slot))
        while now() < began + opt("patience", 30) and not all(it.has(block) for it in readers):
            await send_next(net, nodes, 1, sets=1, k=2)
        net.say(f"the set has been whole on the disk for {now() - began:.0f} s")
        for it in readers:
            net.say(it.story(slot))
            it.stop()
        return not all(it.has(block) for it in readers)


main(case)
