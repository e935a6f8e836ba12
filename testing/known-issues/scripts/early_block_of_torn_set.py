"""An early follower has a set whose sync has not ended, and the lone node loses power. The cut
keeps the commit's witness, and tears the set. With last=0 it is not the block's last set, and the
rest comes after the start. Needs root.

Exit 1 if the follower gets a `block` that the node does not have, or none once the set has come
again. control=1 has the cut keep every write.
"""

import collections

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.chains import give, leaders
from rigs.cluster import Node, main
from rigs.commands import verify
from rigs.disks import Drive
from rigs.records import Recorder


async def case(net):
    leaders(net)
    net.versions = collections.defaultdict(list)
    node, cut_at = Node(net, "n0", log_limit="8MiB"), 2 if opt("last", 1) else 1

    async def next_block(sets):
        await net.at(slot := net.tip() + 1)
        net.versions[slot].append(net.block(slot, sets=sets))
        return net.head

    with Drive(node, 64) as drive:
        drive.tell("cache")
        await net.start([node])
        # A cut takes all that lengthens a file, so the log must have come round.
        for _ in range(6):
            await give(net, await next_block(100), node)
        for seed in range(1 if CONTROL else 20):
            block = await next_block(3)
            user = Recorder(net, "early", [node], "follow", "--early", "--from-slot", block.slot)
            for number, one in enumerate(block.sets[: cut_at + 1]):
                if number == cut_at:
                    await sleep(0.2)
                    drive.tell("hang 1")
                net.send(one.fragments, [node])
                await until(lambda: user.counts["range"] > number, 5)
            await sleep(0.1)
            await drive.cut_power(100 if CONTROL else 70, 8, seed)
            assert not user.blocks
            if CONTROL or verify(node).stdout.count("being written at a crash"):
                break
            await user.stop()
            await net.start([node])
        else:
            raise AssertionError("no cut tore the set")
        await net.start([node])
        for one in block.sets[cut_at + 1 :]:
            net.send(one.fragments, [node])
        is_given = await within(lambda: user.has(block), 3)
        code, _, error = await node.command("fetch", block.slot, block.id)
        net.say(user.story(block.slot), "| fetch:", code, error)
        await give(net, block, node)
        has_come = await within(lambda: user.has(block), 10)
        net.say(user.story(block.slot), user.faults)
        await user.stop()
    return is_given and code != 0 or not has_come or user.faults


main(case)
