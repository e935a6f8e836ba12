"""Five `tail --fill` whose output nobody reads (as behind a pager) stop in a gap.

Exit 1 if another consumer's fill then gets no block of its gap within 30 s. In the control the
five have no `--fill`.

Options: stuck=5
"""

import subprocess

from rigs.basics import opt, sleep, until, within
from rigs.blocks import Key
from rigs.chains import give
from rigs.cluster import Consumer, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="256MiB")
    node, keeper = nodes = net.members(2)
    keys = [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    await net.start(nodes)
    await node.stop()
    node.wipe()
    first = net.tip() + 1
    for slot in range(first, first + 60):
        await net.at(slot)
        block = net.block(slot, sets=40 if slot < first + 40 else 1)
        await keeper.set_tip(slot)
        for one in block.sets:
            assert await keeper.submit(one.fragments)
    await keeper.call("SetTip")
    await net.start([node])
    await net.at(slot + 1)
    await give(net, net.block(net.tip()), *nodes)
    stuck = [
        subprocess.Popen(
            [
                net.binary,
                "tail",
                "--data-dir",
                node.data,
                "--json",
                "--from-slot",
                str(first),
                *["--fill"] * (not opt("control", 0)),
            ],
            stdout=subprocess.PIPE,
        )
        for _ in range(opt("stuck", 5))
    ]
    await sleep(5)
    healthy = Consumer(node, "--from-slot", first, fill=True)
    want = set(net.signed)
    await within(lambda: want <= set(healthy.blocks), 30)
    net.say(healthy.account(want))
    net.say(
        "fetch of a block in the node's own log:",
        await node.command("fetch", net.head.slot, net.head.id),
    )
    lacking = want - set(healthy.blocks)
    for process in stuck:
        process.kill()
    await until(lambda: want <= set(healthy.blocks), 30)
    net.say("once the five are gone, it has all")
    return lacking


main(case)
