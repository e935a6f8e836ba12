"""An observer names a member with its key. The member's node fails but goes on answering, and its
spare takes over. The observer must follow that failover.

  how=cut   the old primary loses its cluster and its spare, but not the observer
  how=disk  its disk is full
control=1: the old primary is killed after the takeover.
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import leaders
from rigs.cluster import Node, User, main
from rigs.commands import gets_role
from rigs.disks import fill_disk, give_disk
from rigs.observers import Observer, account, feed, keyed, lacking, show

HOW = opt("how", "cut")


async def case(net):
    members = net.members(4)
    leaders(net, 5)
    net.flags = dict(observers=4, owners=1, log_limit="256MiB")
    primary, spare = members[0], Node(net, "spare", primary=members[0].key.text)
    primary.flags["spares"] = spare.key.text
    if HOW == "disk":
        give_disk(primary, 300)
    await net.start([*members, spare])
    feed(net, members[1:], sets=2, k=16)
    observer = Observer(net, "observer", upstream=keyed(primary), owners=1, log_limit="256MiB")
    await net.start([observer])
    user = User(observer, "--from-slot", net.tip() + 1)
    witness = User(spare, "--from-slot", net.tip() + 1)
    await until(lambda: len(user.blocks) > 8, 20)

    async def has_failed():
        if HOW == "disk":
            fill_disk(primary)
        return not await primary.ready()

    if HOW == "cut":
        net.cut([primary], [*members[1:], spare])
    await until(has_failed, 120)
    assert await spare.set_identity(primary.key)
    assert await gets_role(spare, "member", 10)
    await until(spare.ready, 30)
    net.say("the spare is the member, and is ready")
    if CONTROL:
        await primary.stop()
    first = net.tip() + 1
    await until(lambda: first + 10 in witness.blocks, 20)

    async def has_followed():
        return await observer.ready() and not lacking(net, user, first, first + 10)

    holds = await within(has_followed, opt("wait", 60))
    net.say(account(net, user, first, net.tip() - 3), "; ready:", await observer.ready())
    await show(observer)
    return not holds


main(case)
