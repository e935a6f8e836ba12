"""A sole member's spare has heard of a block, but has none. It takes over and restarts, gets a new
spare of its own, and that one takes over in turn.

Exit 1 if MayLead then offers a turn with no parent. control=1 leaves out the second takeover.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Net, Node, light, listing, main
from rigs.turns import Turn, may_lead, next_turn

WINDOW = 8


async def case(net: Net) -> bool:
    light(net)
    net.flags |= dict(window_behind=WINDOW)
    (primary,) = net.members(1)
    key = primary.key
    net.schedule(lambda _: key)
    spare, heir = (Node(net, name, primary=key.text) for name in ("spare", "heir"))
    primary.flags["spares"], spare.flags["spares"] = spare.key.text, heir.key.text
    await net.start([primary])
    newest = (await next_turn(primary, key)).slot
    assert await primary.submit(flat(net.block(newest, **TINY)), 30)
    await net.at(newest + WINDOW + 6)
    await net.start([spare])
    await primary.stop()
    await until(lambda: spare.set_identity(key), 30)
    await spare.stop()
    primary.host = spare.host
    listing(net, [(primary, 100)])
    await net.start([spare, heir])
    if not CONTROL:
        await until(lambda: heir.set_identity(key), 30)
    turn = await may_lead(spare if CONTROL else heir, key, 0, 5000)
    net.say(f"the newest block is in slot {newest}, and the node says: {turn}")
    return isinstance(turn, Turn) and turn.parent != newest


main(case)
