"""An upstream gives a wrong `slot-ms`. The operator replaces it by two sound ones, of which the
first is dead. Exit 1 if the observer keeps the dropped upstream's slot length (OB3).
control=1: the dead one is named second.
"""

import signal

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import report
from rigs.observers import Observer, feed, keyed, lone_upstream


async def case(net):
    leaders(net, 4, 4)
    small = dict(owners=1, log_limit="64MiB")
    bad, dead, live = (lone_upstream(net, it, **small) for it in ("bad", "dead", "live"))
    await bad.start(slot_ms=["400", f"2000@{net.tip() + 25}"])
    await live.start()
    feed(net, [bad, live])
    observer = Observer(net, "observer", upstream=[keyed(bad)], **small)
    await net.start([observer])
    await sleep(3)
    await observer.stop(signal.SIGTERM)
    await observer.start(upstream=[keyed(dead), keyed(live)][:: -1 if CONTROL else 1])
    await sleep(22)
    own, theirs = [(await report(it))["window"] for it in (observer, live)]
    net.say("observer:", own, "upstream:", theirs)
    return own["slot_ms"] != theirs["slot_ms"]


main(case)
