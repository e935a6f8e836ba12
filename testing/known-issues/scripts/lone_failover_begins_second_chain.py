"""A list has one member. Its spare is set up while the chain is quiet, and takes over.

Exit 1 if MayLead then offers any other parent than the newest block. With the primary dead, it
may offer none at all.
  kill=1 (the primary dies first)    restart=1 (the spare restarts before it leads)
  control=1 (the spare is there from the start)
"""

from rigs.basics import CONTROL, opt, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Net, Node, light, main
from rigs.turns import Turn, may_lead, next_turn

WINDOW = 8


async def case(net: Net) -> bool:
    light(net)
    net.flags |= dict(window_behind=WINDOW)
    (primary,) = net.members(1)
    key = primary.key
    net.schedule(lambda _: key)
    spare = Node(net, "spare", primary=key.text)
    primary.flags["spares"] = spare.key.text
    await net.start(net.nodes if CONTROL else [primary])
    newest = (await next_turn(primary, key)).slot
    assert await primary.submit(flat(net.block(newest, **TINY)), 30)
    await net.at(newest + WINDOW + 6)
    if not CONTROL:
        await net.start([spare])
    if opt("kill", 0):
        await primary.stop()
    await until(lambda: spare.set_identity(key), 30)
    if opt("restart", 0):
        await spare.stop()
        await net.start([spare])
    turn = await (may_lead(spare, key, 0, 5000) if opt("kill", 0) else next_turn(spare, key))
    net.say(f"the newest block is in slot {newest}, and the node says: {turn}")
    return isinstance(turn, Turn) and turn.parent != newest


main(case)
