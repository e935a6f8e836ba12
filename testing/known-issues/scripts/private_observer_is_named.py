"""OB12: a node with `observer-keys` names none of its observers. Two observers feed each other, and
one stops. The other must not give its address to a third.     control=1: none stops.
"""

import signal
import socket

from rigs.basics import CONTROL, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.observers import Observer, feed, keyed


async def case(net):
    members, small = net.members(2), dict(owners=1, log_limit="64MiB", observers=4)
    leaders(net, 5)
    net.flags = small
    await net.start(members)
    feed(net, members)
    hub, partner, third = (Observer(net, it, **small) for it in ("hub", "partner", "third"))
    for it in hub, partner, third:
        it.flags["identity"] = it.key.write(it.folder / "key.json")
    hub.flags["upstream"] = [keyed(members[0]), keyed(partner)]
    hub.flags["observer_keys"] = [partner.key.text, third.key.text]
    partner.flags |= dict(upstream=[keyed(members[1]), keyed(hub)], observer_keys=hub.key.text)
    third.flags["upstream"] = keyed(hub)
    await net.start([hub])
    await net.start([partner])
    await net.start([third])
    notes, address = third.data / "upstream-notes", socket.inet_aton(partner.host).hex()

    def is_named():
        return notes.exists() and address in notes.read_text()

    assert not await within(is_named, 3)
    if not CONTROL:
        await partner.stop(signal.SIGTERM)
    named = await within(is_named, 10)
    net.say("the third has the partner's address:", named)
    return named


main(case)
