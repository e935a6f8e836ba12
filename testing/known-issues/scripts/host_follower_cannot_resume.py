"""`keelway follow --api` with the host's token has printed 31,000 blocks, which is under the
list's limit of 32,768. Its node restarts.
The node then refuses its list as `busy` for ever, though it is the only client and memory is at
its default.

Options: blocks=31000 role=host|read
"""

import signal

from rigs.basics import CONTROL, FIRST, opt, until, within
from rigs.blocks import Key, Version
from rigs.cluster import Node, main, write_leaders
from rigs.readers import Program
from rigs.remote import open_ports, remote_flags


async def case(net):
    key, count = Key("leader"), opt("blocks", 31000)
    write_leaders(net.folder / "schedule.json", dict.fromkeys(range(FIRST + count + 1000), key))
    node = Node(net, "node", tip="host")
    open_ports(net, [node])
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)
    follower = Program(
        net,
        "follow",
        net.binary,
        "follow",
        "--json",
        "--from-slot",
        FIRST,
        *remote_flags([node], opt("role", "host")),
    )
    head, printed = None, lambda: len(follower.blocks())

    async def lead(slots):
        nonlocal head
        blocks = [head := Version(key, slot, head, sets=1, k=1) for slot in slots]
        await node.set_tip(slots[-1])
        assert await node.submit([f for v in blocks for f in v.fragments()], 20)

    for slot in range(FIRST, FIRST + count, 100):
        await lead(range(slot, slot + 100))
    assert await within(lambda: printed() == count, 30), f"{printed()} blocks: {follower.errors()}"
    net.say(f"the follower has {count} blocks")
    if not CONTROL:
        await node.stop(signal.SIGTERM)
        await node.start()
        await until(node.ready, 30)
    await lead(range(FIRST + count, FIRST + count + 10))
    await within(lambda: printed() == count + 10, 20)
    net.say(
        f"it has {printed() - count} of 10 later blocks; exit code {follower.code}; it said: "
        f"{follower.errors().splitlines()[-1:]}"
    )
    return printed() != count + 10


main(case)
