"""An observer follows its upstream's failover to the spare. Its operator then names that address
as a second upstream, and restarts it. Both nodes run, are ready and have places.

Exit 1 if the observer gets no block. Control: there was no failover.
"""

import signal

from rigs.basics import CONTROL, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, Node, main
from rigs.commands import warnings


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB")
    leaders(net)
    member, *_ = members = net.members(3)
    spare = Node(net, "spare", primary=member.key.text, observers=4)
    member.flags |= dict(spares=spare.key.text, observers=4)
    await net.start(members)
    await net.start([spare])
    named = [f"{member.key.text}@{member.host}:8002"]
    observer = Node(net, "observer", upstream=named, schedule=None, peers=None, identity=None)
    await net.start([observer])
    user = Consumer(observer)
    chain(net, members + [spare])
    assert await within(lambda: len(user.blocks) >= 5, 15), "the observer gets no blocks"

    if not CONTROL:
        await member.stop()
        assert await spare.set_identity(member.key)
        await sleep(3)
        await net.start([member])
    await observer.stop(signal.SIGTERM)
    named.append(f"{(spare if CONTROL else member).key.text}@{spare.host}:8002")
    await observer.start()
    await sleep(1)
    slot = max(net.signed)
    has_block = await within(lambda: slot in user.blocks, 20)
    net.say(user.account(net.signed), "| ready:", await observer.ready())
    net.say([it["detail"] for it in await warnings(observer)])
    assert await member.ready() and await spare.ready()
    return not has_block


main(case)
