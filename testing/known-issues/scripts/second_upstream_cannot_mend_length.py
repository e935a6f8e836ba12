"""An observer's first upstream is dead. The second has a wrong `slot-ms`, until its operator mends
it. The observer must take the mended length, as it takes mended leaders (bug 2406), at least after
a restart. control=1: the dead upstream is named second.
"""

import signal

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report
from rigs.observers import Observer, feed, keyed, lone_upstream


async def case(net):
    leaders(net, 4, 4)
    dead, live = lone_upstream(net, "dead"), lone_upstream(net, "live", log_limit="64MiB")
    change = net.tip() + 60
    await live.start(slot_ms=["400", f"2000@{change}"])
    feed(net, [live])
    names = [keyed(dead), keyed(live)][:: -1 if CONTROL else 1]
    observer = Observer(net, "observer", upstream=names, log_limit="64MiB")
    await net.start([observer])
    await sleep(3)
    await live.stop(signal.SIGTERM)
    await live.start()
    assert net.tip() < change
    await net.at(change + 5)
    await observer.stop(signal.SIGTERM)
    await net.start([observer])
    await sleep(12)
    own, theirs = [(await report(it))["window"] for it in (observer, live)]
    net.say("observer:", own, "upstream:", theirs)
    return own["slot_ms"] != theirs["slot_ms"]


main(case)
