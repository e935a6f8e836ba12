"""An observer names a member whose delegate's key is stolen. The validator starts a node with its
own key, as docs/delegation.md says. The cluster has a peer list, and its other members feed no
observers. The observer must drop the thief, and take no false leaders or blocks from it.

control=1: the validator delegates to a new key instead.    feed=1: the other members feed anyone.
restart=1: the observer then restarts, and reaches only the thief.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Key, flat
from rigs.chains import write_schedule
from rigs.cluster import Consumer, Node, main
from rigs.commands import delegate, gets_role, said
from rigs.observers import Observer, keyed, show


async def case(net):
    small = dict(owners=1, log_limit="64MiB")
    net.flags = small | dict(observers=opt("feed", 0) or None)
    stolen, *others = net.members(4)
    net.schedule(lambda _: others[0].key)
    delegate(stolen, stolen.key, 4000)
    stolen.flags["observers"] = 1
    await net.start([stolen, *others])
    observer = Observer(net, "observer", upstream=keyed(stolen), **small)
    await net.start([observer])
    user, notes = Consumer(observer), observer.data / "upstream-notes"
    await until(notes.exists, 30)
    await until(lambda: all(it.host in notes.read_text() for it in others), 60)

    new = Node(net, "new", stolen.key, observers=1)
    if CONTROL:
        delegate(new, stolen.key, 4000)
    await net.start([new])
    if not CONTROL:
        assert await new.set_identity(stolen.key)
    assert await gets_role(new, "member", 10)
    is_dropped = await within(lambda: said(observer, "has been replaced"), 45)
    net.say("the thief's role:", await stolen.role(), "; the observer has dropped it:", is_dropped)

    await stolen.stop()
    if opt("restart", 0):
        await within(lambda: f"signer {stolen.key.text} 00" not in notes.read_text(), 10)
        net.cut([observer], [*others, new])
        await observer.stop(signal.SIGTERM)
        assert await observer.start()
        user = Consumer(observer)
    net.leader = dict.fromkeys(net.leader, Key("thief"))
    write_schedule(net, stolen.folder / "schedule.json", 0, 4000)
    net.cut([stolen], [*others, new])
    assert await stolen.start(schedule=stolen.folder / "schedule.json")
    for _ in range(25):
        await net.at(slot := net.tip() + 1)
        net.send(flat(net.block(slot)), [observer])
    net.say("false blocks:", len(user.blocks))
    await show(observer)
    return user.blocks or not is_dropped


main(case)
