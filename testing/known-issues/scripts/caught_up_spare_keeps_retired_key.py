"""A spare with a stored key must go back to its own once it is refused, also if it had caught up.

It starts just after the rotation, while the old key is still served, and then keeps running.
control=1: the spare had not taken over.
outage=1: the primary admits only the old key, and is cut off for a while.
"""

from rigs.basics import opt, until
from rigs.cluster import main
from rigs.commands import said
from rigs.retired_key import lacks_blocks, start_after_rotation


async def case(net):
    spare = await start_after_rotation(net, 126, admits_only_old_key=opt("outage", 0))
    await until(spare.ready, 12)
    await net.at(128 * 40 + 5)
    if opt("outage", 0):
        net.cut([spare], net.nodes[:3])
        await until(lambda: said(spare, "no member's any more"), 30)
        net.heal()
    return await lacks_blocks(net, spare, 40)


main(case)
