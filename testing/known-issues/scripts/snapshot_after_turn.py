"""A new member starts 2 s after an epoch's turn, with a schedule file that begins at that turn.
Its host sets the tip to the slot that it has replayed, so it can't move on before it gets
blocks.
Exit 1 if the node still refuses it seven windows later. control=1: the host starts a window
after the turn.
The host repeats its tip, and so is never silent; repeat=0 passes. root=N: the host follows the
clock, and sets this root once.
"""

from rigs.basics import CONTROL, now, opt, sleep
from rigs.chains import write_schedule
from rigs.cluster import User, main
from rigs.commands import why_not_ready

TURN, WINDOW = 1020, 20


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB", window_behind=WINDOW)
    *others, node = net.members(4)
    net.schedule(lambda slot: others[slot // 2 % 3].key)
    write_schedule(net, node.folder / "epoch.json", TURN, 3000)
    await net.start(others)
    net.lead(others, sets=1, k=4)
    first = TURN + 5 + WINDOW * CONTROL
    await net.at(first + 2)
    await node.start(tip="host", schedule=node.folder / "epoch.json")
    user, told, end = User(node, "--from-slot", first), None, now() + 56
    if opt("root", 0):
        assert await node.set_root(opt("root", 0))
    while now() < end and len(user.blocks) < 5:
        slot = net.tip() if opt("root", 0) else max(user.blocks, default=first)
        if (slot != told or opt("repeat", 1)) and await node.set_tip(slot):
            told = slot
        await sleep(0.2)
    owed = [slot for slot in net.signed if slot >= first]
    net.say(await why_not_ready(node) or "ready", "|", user.account(owed))
    return len(user.blocks) < 5


main(case)
