"""Two upstreams with keys disagree: the second has 100 ms slots from slot 500 on, and the first
has not. The first must be right, all the time.
control=1: they agree.
"""

import collections
import random

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report
from rigs.observers import Observer, feed, keyed, lone_upstream, show


async def case(net):
    leaders(net, 4, 4)
    first, second = (
        lone_upstream(net, "first"),
        lone_upstream(net, "second", tip="host", slot_ms=["400"] + ["100@500"] * (not CONTROL)),
    )
    await first.start()
    await second.start()
    await second.set_tip(net.tip())
    feed(net, [first, second])
    observer = Observer(net, "observer", upstream=[keyed(first), keyed(second)])
    await net.start([observer])
    await sleep(1)
    seen = collections.Counter()
    for _ in range(12):
        await second.set_tip(net.tip())
        await sleep(random.random() * 0.2)
        seen[(await report(observer))["window"]["slot_ms"]] += 1
    net.say("the observer's slot length, with how often it said so:", dict(seen))
    await show(observer)
    return set(map(int, seen)) != {400}


main(case)
