"""A trim ends a slot of which one member has only the first set. A peer then supplies its block.

Exit 1 if a subscriber that resumes after the trim gets that `late` without its number, or misses
a number. With control=1 the log is large, and the slot expires instead.
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Consumer, main


async def case(net):
    leaders(net)
    net.flags = dict(log_limit="256MiB", owners=1, window_behind=40)
    node, peer, holder = net.members(3)
    node.flags["log_limit"] = "256MiB" if CONTROL else "8MiB"
    await net.start(net.nodes)
    net.cut([holder], [node, peer])
    user, slot = Consumer(node), net.tip() + 1
    await net.at(slot)
    slow = net.block(slot, sets=2)
    net.send(flat(slow), [holder])
    net.send(slow.sets[0].fragments, [node])

    def has(kind):
        return any(it["event"] == kind and it.get("slot") == slow.slot for it in user.events)

    first = min(node.data.glob("log/*.segment"))
    while not has("abandoned") or first.exists() and not CONTROL:
        slot += 1
        await net.at(slot)
        assert await node.submit(flat(net.block(slot, sets=16, k=16)))
        await until(lambda slot=slot: slot in user.blocks, 20)
    await user.move(node)
    net.heal()
    await until(lambda: has("late"), 60)
    slot = net.tip()
    assert await node.submit(flat(net.block(slot + 1)))
    await until(lambda: slot + 1 in user.blocks, 20)
    numbers = [it["seq"] for it in user.events]
    missed = set(range(numbers[0], numbers[-1])) - set(numbers)
    net.say("missed:", missed, "without a number:", numbers.count(0))
    return bool(missed) or 0 in numbers


main(case)
