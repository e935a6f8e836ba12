"""A power cut tears a set. When it comes again, the drive gets one read of its place wrong, and
is sound from then on.

  how=flip     or `eio`, or `bad`: every read of that sector fails
  mends=1      a write mends that bad sector, and then no set may stay torn
  nodes=1      with 3, the node is a member, and its peers have the block
  window=8     lets the slot leave the window
  control=1    every read is right

Exit 1 if `patience` (30) seconds later a follower lacks the block, although the set has come
again every second.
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
    net.flags |= dict(log_limit="8MiB", window_behind=opt("window", 0) or None)
    node, *peers = nodes = (
        net.members(opt("nodes", 1)) if opt("nodes", 1) > 1 else [Node(net, "n0")]
    )
    with Drive(node, 64) as drive:
        await net.start(nodes)
        await wrap_log(net, nodes)
        await sleep(1)
        block = net.block(slot := net.tip() + 1)
        await net.at(slot)
        for one in block.sets[:-1]:
            net.send(one.fragments, nodes)
        await sleep(0.1)
        await drive.cut_during(block.sets[-1], peers)
        assert torn_count(node) == 1, "no set was torn"
        if peers:
            net.cut([node], peers)  # Only so that the start's own reads are over first.
        await node.start()
        await sleep(0.5)
        if not CONTROL:
            drive.tell(opt("how", "flip"), 1 + opt("mends", 0))
        net.heal()
        net.send(block.sets[-1].fragments, [node])
        await sleep(0.5)
        began, follow = now(), Reader(node, "follow", "--from-slot", slot)
        while now() < began + opt("patience", 30) and not follow.has(block):
            await send_next(net, nodes, 2, sets=1, k=2)
            net.send(block.sets[-1].fragments, [node])
            await node.submit(block.sets[-1].fragments)
        net.say(
            f"after {now() - began:.0f} s: ready {await node.ready()}; torn sets "
            f"{torn_count(node)};",
            follow.story(slot),
        )
        follow.stop()
        print(*said(node, "tor"), sep="\n")
        if opt("mends", 0) and not await within(lambda: torn_count(node) == 0, 20):
            return True
        return not (follow.has(block) and await within(node.ready, 15))


main(case)
