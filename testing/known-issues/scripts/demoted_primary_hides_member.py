"""An observer names a member and its demoted primary, which still runs with the same key. The
demoted one is cut off from the cluster.
Then the observer loses 1.2 s of datagrams. It must repair them from the member, which is ready
and feeds it.
control=1: the demoted primary is dead in place of cut off.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import Node, User, main, own_chain
from rigs.commands import gets_role
from rigs.observers import Observer, account, lacking, plain, show


async def case(net):
    spare = Node(net, "spare")
    members = net.members(3)
    net.schedule(lambda s: members[1 + s // 4 % 2].key)
    net.flags = dict(observers=4)
    primary = members[0]
    spare.flags["primary"] = primary.key.text
    primary.flags["spares"] = spare.key.text
    await net.start(members + [spare])
    net.lead(members[1:], sets=2, k=8)
    await sleep(3)
    assert await spare.set_identity(primary.key)
    assert await gets_role(spare, "member", 10)
    await sleep(6)
    assert await primary.role() == "spare"
    observer = Observer(net, "observer", upstream=[plain(primary), plain(spare)], **own_chain(net))
    await net.start([observer])
    first = net.tip() + 1
    user = User(observer, "--from-slot", first)
    await sleep(3)
    if CONTROL:
        await primary.stop()
    else:
        net.cut([primary], members[1:] + [spare])
    await sleep(8)
    net.rules("loss", f"ip daddr {observer.host} udp dport 8002 drop")
    await sleep(1.2)
    net.heal("loss")
    await sleep(2)
    last = net.tip() - 1
    await within(lambda: not lacking(net, user, first, last), opt("wait", 40))
    assert await spare.ready()
    net.say(account(net, user, first, last))
    await show(observer)
    return lacking(net, user, first, last)


main(case)
