"""A straggling repeat of a block that has left the window makes the node read its log, and that
one read is slow. Later, on a sound disk, come a few more repeats, and a rival of another old block.

Exit 1 if the equivocation is not reported. Needs root.
  secs=2 (the read)    repeats=64    wait=30    control=1 (the read is quick)
"""

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.blocks import Block, flat
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.disks import Drive
from rigs.log_files import mark_of

SECS = opt("secs", 2)


async def case(net):
    leaders(net)
    node = Node(net, "n0", owners=1, log_limit="64MiB")
    with Drive(node, 128) as drive:
        await net.start([node])
        user, slot = Consumer(node), net.tip() - 140
        repeated, lied = net.block(slot), net.block(slot + 1)
        drive.tell("mark", mark_of(repeated.sets[1]).hex())
        assert await node.submit(flat(repeated) + flat(lied))
        await until(lambda: len(user.blocks) == 2, 10)
        await net.at(slot + 155)
        # So that the blocks are no longer in memory.
        await node.stop()
        await net.start([node])
        await until(lambda: user.events[-1]["event"] == "restart", 10)

        before = drive.reads()
        drive.tell("late", 0 if CONTROL else 1000 * SECS, 1)
        net.send(repeated.sets[1].fragments[:1], [node])
        assert await within(lambda: drive.reads() > before, 10), "the set was not read"
        await sleep(SECS + 1)

        rival = Block(net.leader[lied.slot], lied.slot, repeated)
        for fragment in flat(repeated)[: opt("repeats", 64)] + flat(rival):
            net.send([fragment], [node])
            await sleep(0.02)
        began = now()
        is_told = await within(
            lambda: any(it["event"] == "conflict" for it in user.events), opt("wait", 30)
        )
        net.say("reported" if is_told else "not reported", f"after {now() - began:.0f} s")
        return not is_told


main(case)
