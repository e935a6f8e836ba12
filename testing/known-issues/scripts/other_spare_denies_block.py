"""A member has two spares and an observer. One spare takes over, while fetches of an old block are
open at the heir, the replaced node, the other spare, the observer and another member.

Exit 1 if one denies the block. In the control nobody takes over. Options: rounds=2 slow=0.0, and
holder=3, which is a member. 1 is the replaced node, 5 the heir and 6 the other spare.
"""

import asyncio
import collections
import signal

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Block
from rigs.cluster import Consumer, Node, main
from rigs.lone_holder import connect, fetch
from rigs.observers import Observer, keyed


async def case(net):
    net.flags = dict(window_behind=20, owners=1, log_limit="64MiB")
    members = net.members(5)
    net.schedule(lambda slot: members[slot // 2 % 5].key)
    spare, other = (Node(net, it, primary=members[1].key.text) for it in ("spare", "other"))
    members[1].flags |= dict(spares=[spare.key.text, other.key.text], observers=4)
    spare.flags |= dict(spares=other.key.text, observers=4)
    node, slot = net.nodes[opt("holder", 3)], net.tip() - 400
    assert await node.start(
        peers=None,
        identity=None,
        primary=None,
        spares=None,
        observers=None,
        genesis_unix_ms=net.genesis_ms + 160_000,
    )
    block, tail = Block(net.leader[slot], slot, None, sets=1, k=4), Consumer(node)
    assert await node.submit(block.sets[0].fragments) and await within(lambda: tail.blocks, 10)
    await tail.stop()
    await node.stop(signal.SIGTERM)
    await net.start(net.nodes)
    net.lead(members + [spare], sets=1, k=2)
    observer = Observer(net, "observer", upstream=[keyed(members[1])], **net.flags)
    await net.start([observer])
    pair, answers, heir = [spare, members[1]], collections.Counter(), None

    async def keep_asking(asker):
        way = connect(asker)
        while True:
            answer = await fetch(way, block)
            who = "heir" if asker is heir else "replaced" if asker in pair else asker.name
            answers[who, answer] += 1
            await sleep(0.03)

    await sleep(4)
    _tasks = [
        asyncio.ensure_future(keep_asking(it))
        for it in (*pair, other, observer, members[0])
        if it is not node
    ]
    for turn in range(opt("rounds", 2)):
        await sleep(opt("gap", 4) if turn else 1)
        heir, slow = pair[turn % 2], members[3]
        slow.pause()
        await sleep(0.15)
        assert CONTROL or await within(lambda: heir.set_identity(members[1].key), 20)
        await sleep(opt("slow", 0.0))
        slow.resume()
    await sleep(3)
    net.say(sorted(answers.items()))
    assert answers["other", "OK"]
    return any(answer == "NOT_FOUND" for _, answer in answers)


main(case)
