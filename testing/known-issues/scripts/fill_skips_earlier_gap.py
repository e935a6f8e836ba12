"""A new member's consumer starts from an old slot, and gets a `gap`. It then switches the fill on
at its cursor. Both peers keep every block.

Exit 1 if the gap's blocks have not come 25 s later. control=1 has the fill on from the start.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.cluster import User, main


async def case(net):
    net.flags = dict(window_behind=8, log_limit="64MiB")
    new, *others = net.members(3)
    net.schedule(lambda slot: others[slot // 2 % 2].key)
    await net.start(others)
    net.lead(others, sets=1)
    await sleep(8)
    await net.start([new])
    slots = set(net.signed)
    user = User(new, "--from-slot", min(slots), fill=bool(CONTROL))
    await sleep(3)
    assert user.fill or user.gaps() & slots

    user.fill = True
    await user.move(new)
    is_filled = await within(lambda: slots <= set(user.blocks), 25)
    code, lines, _ = await new.command("history", min(slots), max(slots))
    net.say(user.account(slots), f"| History exits {code} with {len(lines)} blocks")
    assert code == 0 and not user.exits
    return not is_filled


main(case)
