"""A member calls History for blocks that it holds, before and after a peer's machine vanishes.

Exit 1 if the second call takes the 20 s that a busy peer is given. control=1 has no cut.
"""

from rigs.basics import CONTROL, FIRST, now, until
from rigs.blocks import flat
from rigs.chains import TINY, leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net)
    net.flags = dict(owners=1, log_limit="64MiB")
    caller, other, gone = net.members(3)
    await net.start(net.nodes)
    user = Consumer(caller)
    for slot in range(FIRST - 99, FIRST):
        net.send(flat(net.block(slot, **TINY)), net.nodes)
    await until(lambda: set(net.signed) <= set(user.blocks), 20)
    for is_cut in False, not CONTROL:
        if is_cut:
            net.cut([gone], [caller, other])
        began = now()
        assert (await caller.command("history", FIRST - 90, FIRST - 80, patience=60))[0] == 0
        net.say(f"the call took {now() - began:.1f} s")
    return now() - began >= 20


main(case)
