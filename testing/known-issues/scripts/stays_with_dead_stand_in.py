"""An observer has followed a failover to the spare. The spare is then cut off from the cluster, and
the named node is the member again. It has the blocks, but is not ready, since its disk is full.
The observer must go back to it.     control=1: the disk has room.
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import leaders
from rigs.cluster import Node, User, main
from rigs.commands import gets_role, said
from rigs.disks import fill_disk, give_disk
from rigs.observers import Observer, account, feed, keyed, lacking, show


async def case(net):
    members, small = net.members(4), dict(owners=1, log_limit="256MiB")
    leaders(net, 5)
    net.flags = small | dict(observers=4)
    primary, spare = members[0], Node(net, "spare", primary=members[0].key.text)
    primary.flags["spares"] = spare.key.text
    give_disk(primary, 300)
    await net.start([*members, spare])
    feed(net, members[1:], sets=2, k=16)
    observer = Observer(net, "observer", upstream=keyed(primary), **small)
    await net.start([observer])
    user = User(observer, "--from-slot", net.tip() + 1)
    await until(lambda: len(user.blocks) > 8, 20)
    await primary.stop()
    assert await spare.set_identity(primary.key)
    await until(lambda: said(observer, "followed an upstream"), 30)
    await net.start([primary])

    async def has_failed():
        fill_disk(primary)
        return not await primary.ready()

    assert CONTROL or await within(has_failed, 100)
    net.cut([spare], members)
    assert await primary.set_identity(primary.key)
    assert await gets_role(primary, "member", 20)
    net.say("the named node is the member again")
    first = net.tip() + 60
    await net.at(first + 11)
    holds = await within(lambda: not lacking(net, user, first, first + 10), opt("wait", 20))
    net.say(account(net, user, first, net.tip() - 3), await primary.ready(), await spare.ready())
    await show(observer)
    return not holds


main(case)
