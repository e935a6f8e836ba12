"""One of 24 members has some old blocks, and the others join later. An observer of one of those
fetches each block once. It must not be told "not found". The control has 8 members.
"""

import collections

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders, send_next
from rigs.cluster import light, main
from rigs.observers import Observer, keyed


async def case(net):
    *others, keeper = net.members(8 if CONTROL else 24)
    leaders(net)
    light(net)
    net.flags |= dict(observers=1, window_behind=8)
    await keeper.start(peers=None)
    await send_next(net, [keeper], 20, parent=None, sets=1)
    await sleep(6)
    await keeper.stop()
    observer = Observer(net, "observer", upstream=keyed(others[0]), **net.flags)
    for nodes in others, [observer], [keeper]:
        await net.start(nodes)
    answers = collections.Counter()
    for slot, block in net.signed.items():
        code, _, err = await observer.command("fetch", slot, block.id)
        answers["given" if code == 0 else "not found" if "was found" in err else err] += 1
    net.say(dict(answers))
    return answers["given"] < len(net.signed)


main(case)
