"""An observer names a member and its spare by address, as docs/observers.md says to. The member
dies, and the spare takes over.
Later the observer loses 1.2 s of datagrams. It must repair them from the new member.
control=1: the observer is started after the failover.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import Node, User, main, own_chain
from rigs.commands import gets_role
from rigs.observers import Observer, account, lacking, plain, show


async def case(net):
    members = net.members(3)
    net.schedule(lambda s: members[s // 4 % 3].key)
    net.flags = dict(observers=4)
    primary, spare = members[0], Node(net, "spare", primary=members[0].key.text)
    primary.flags["spares"] = spare.key.text
    await net.start(members + [spare])
    net.lead(members[1:], sets=2, k=8)
    observer = Observer(net, "observer", upstream=[plain(primary), plain(spare)], **own_chain(net))
    if not CONTROL:
        await net.start([observer])
    await sleep(4)
    await primary.stop()
    assert await spare.set_identity(primary.key), "set-identity was refused"
    assert await gets_role(spare, "member", 10)
    net.say("the spare is the member")
    if CONTROL:
        await net.start([observer])
    first = net.tip() + 1
    user = User(observer, "--from-slot", first)
    await sleep(opt("calm", 5.0))
    await net.at((net.tip() // 12 + 1) * 12 + 4.5)
    net.rules("loss", f"ip daddr {observer.host} udp dport 8002 drop")
    await sleep(1.2)
    net.heal("loss")
    net.say("1.2 s of datagrams were lost")
    await sleep(2)
    last = net.tip() - 1
    await within(lambda: not lacking(net, user, first, last), opt("wait", 40))
    assert await spare.ready(), "the new member is not ready"
    net.say(account(net, user, first, last))
    await show(observer)
    return lacking(net, user, first, last)


main(case)
