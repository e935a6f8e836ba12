"""An observer has two upstreams: a sound member, and an observer whose own member has died.
One block of the range names a parent that nobody has. History must still give every block.

how=member: the second upstream is a member that is cut off from the other members.
plain=1: no leader lies. The parent of the first block is only older than every log.
control=1: that upstream is not cut off.    control=2: it is killed.
"""

from rigs.basics import CONTROL, now, opt, spans, until
from rigs.blocks import Block
from rigs.chains import give, leaders, send_next
from rigs.cluster import User, main
from rigs.observers import Observer, feed, keyed

PLAIN = opt("plain", 0)


async def case(net):
    members = net.members(4)
    leaders(net, 5)
    net.flags = dict(observers=4, owners=1, log_limit="256MiB")
    await net.start(members)
    second, fed = members[3], members[:3]
    if opt("how", "observer") == "observer":
        second = Observer(net, "second", upstream=keyed(members[3]), **net.flags)
        second.flags["identity"] = second.key.write(second.folder / "key.json")
        await net.start([second])
    observer = Observer(net, "observer", upstream=[keyed(members[0]), keyed(second)], **net.flags)
    await net.start([observer])
    user = User(observer, "--from-slot", net.tip())
    await send_next(net, [] if PLAIN else fed, 5, sets=1, k=8)
    head = net.head
    unsent = Block(net.leader[head.slot + 1], head.slot + 1, head, 1, 8)
    await net.at(head.slot + 2)
    await give(net, net.block(head.slot + 2, unsent, sets=1, k=8), *fed)
    if not PLAIN:
        net.head = head
        await net.at(head.slot + 3)
    feed(net, fed)
    await until(lambda: len(user.blocks) > 15, 20)

    async def is_cut_off():
        return not await second.ready()

    if CONTROL == 2:
        await second.stop()
    elif not CONTROL:
        if second is members[3]:
            net.cut([second], fed)
        else:
            await members[3].stop()
        await until(is_cut_off, 20)
    slots, is_wrong = set(user.blocks), False
    for node in members[0], observer, observer:
        await until(node.ready, 20)
        began = now()
        code, lines, errors = await node.command("history", head.slot - 5, max(slots))
        lacks = slots - {it["slot"] for it in lines if it.get("event") == "block"}
        net.say(f"{node}: exit {code} after {now() - began:.1f} s, lacks {spans(lacks)}", errors)
        assert node is observer or not lacks
        is_wrong |= bool(lacks)
    return is_wrong


main(case)
