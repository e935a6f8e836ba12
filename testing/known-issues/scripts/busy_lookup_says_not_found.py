"""An observer follows an observer, which follows a member. All are ready. The member's own log
lacks some old blocks, which the other members hold.
A user of the middle one asks for two ids that nobody has. Just after that, the last one fetches
a real block. It must not be told "not found".
control=1: nobody asks for the other ids.
"""

import asyncio
import collections

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import main
from rigs.observers import Observer, feed, keyed


async def case(net):
    members = net.members(4)
    leaders(net, 4, 4)
    window = dict(window_behind=20)
    net.flags = dict(observers=4) | window
    await net.start(members[1:])
    fed = members[1:]
    first = net.tip() + 2
    feed(net, fed)
    await sleep(16)
    await net.start(members[:1])
    fed.append(members[0])
    middle = Observer(net, "middle", upstream=keyed(members[0]), observers=4, **window)
    middle.flags["identity"] = middle.key.write(middle.folder / "key.json")
    last = Observer(net, "last", upstream=keyed(middle), **window)
    await net.start([middle])
    await net.start([last])
    answers = collections.Counter()
    for slot in range(first, first + 6):
        await asyncio.gather(
            *(middle.command("fetch", slot + 1 + n, "ab" * 32) for n in range(0 if CONTROL else 2))
        )
        code, _, err = await last.command("fetch", slot, net.signed[slot].id)
        answers["given" if code == 0 else "not found" if "was found" in err else err] += 1
        await sleep(1.5)
    assert all([await node.ready() for node in net.nodes])
    net.say(dict(answers))
    return answers["not found"]


main(case)
