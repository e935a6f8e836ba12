"""A node delivers a block, and is restarted with a schedule that names another leader for it.
The new leader signs its own, and the first schedule is put back.

Exit 1 if the first block can't be fetched. control=1 has the new leader sign nothing.
"""

import signal

from rigs.basics import opt, sleep, until, within
from rigs.blocks import Block, Key
from rigs.cluster import User, main
from rigs.commands import Box


async def case(net):
    first, second = Key("first"), Key("second")
    net.schedule(lambda _: first)
    node = Box(net, "n", peers=None)
    await node.start()
    user, slot = User(node), net.tip()

    def sign(leader):
        block = Block(leader, slot, net.head)
        net.send([it for one in block.sets for it in one.fragments], [node])
        return block

    async def restart(leader):
        await node.stop(signal.SIGTERM)
        net.schedule(lambda _: leader)
        await node.start()

    await sleep(1)
    block = sign(first)
    await until(lambda: slot in user.blocks, 10)
    await restart(second)
    if not opt("control", 0):
        sign(second)
    await within(lambda: any(it.get("reason") == "diverged" for it in user.events), 8)
    await restart(first)
    code, _, said = await node.command("fetch", slot, block.id)
    print(code, said)
    return code != 0


main(case)
