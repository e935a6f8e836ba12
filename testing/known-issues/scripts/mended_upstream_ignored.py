"""An observer names two upstreams with their keys. The first is dead. The second's schedule has
a wrong key for one leader in four, until its operator mends it.
The observer must then take the mended leaders, which nobody contradicts.
control=1: the dead upstream is named second.
"""

import signal

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Key
from rigs.chains import leaders
from rigs.cluster import User, main, write_leaders
from rigs.observers import Observer, account, feed, keyed, lacking, lone_upstream, show


async def case(net):
    keys, false = leaders(net, 4, 4), Key("false")
    wrong = write_leaders(
        net.folder / "wrong.json", {s: false if k is keys[0] else k for s, k in net.leader.items()}
    )
    dead, live = lone_upstream(net, "dead"), lone_upstream(net, "live")
    await live.start(schedule=wrong)
    feed(net, [live])
    observer = Observer(
        net, "observer", upstream=[keyed(dead), keyed(live)][:: -1 if CONTROL else 1]
    )
    await net.start([observer])
    await sleep(3)
    await live.stop(signal.SIGTERM)
    await live.start()
    net.say("the upstream's schedule is mended")
    await sleep(3)
    if opt("restart", 0):
        await observer.stop(signal.SIGTERM)
        await observer.start()
    first = net.tip() + 1
    user, theirs = User(observer, "--from-slot", first), User(live, "--from-slot", first)
    await net.at(first + 34)
    last = first + 31
    assert await within(lambda: not lacking(net, theirs, first, last), 5), (
        "the upstream lacks blocks"
    )
    await within(lambda: not lacking(net, user, first, last), opt("wait", 60))
    net.say(account(net, user, first, last))
    await show(observer)
    return lacking(net, user, first, last)


main(case)
