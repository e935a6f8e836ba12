"""A leader signs two versions of a slot.

Exit 1 if a consumer gets ranges and a `block` of it after its `conflict`. how=failover: a plain
consumer saves the cursor of the `conflict` of an open slot, and resumes on a node that has only
the first version. The control saves the next event's. how=fill: the node has half of one
version, which expires, and a peer that was cut off has the other. The node reports the conflict
and rightly gives no `late`; then `tail --fill` reads that. In its control the node sees the
conflict while the slot is open.

Options: how=failover|fill
"""

from rigs.basics import opt, sleep, until, within
from rigs.blocks import Block, Key
from rigs.chains import give
from rigs.cluster import Consumer, Node, main


async def case(net):
    keys = [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    net.flags = dict(window_behind=10, log_limit="64MiB")
    control = opt("control", 0)
    is_fill = opt("how", "failover") == "fill"
    a, b, third = nodes = net.members(3) if is_fill else [Node(net, name) for name in "abc"]
    await net.start(nodes)
    first = net.tip()
    await give(net, net.block(first), *nodes)
    slot = first + 1
    await net.at(slot)
    await sleep(0.2)
    one, other = (Block(net.leader[slot], slot, net.head) for _ in "ab")
    plain = Consumer(a, "--from-slot", first)

    def has(c, kind):
        return any(e["event"] == kind and e.get("slot") == slot for e in c.events)

    if is_fill:
        net.cut([b], [a, third])
    net.send(one.sets[0].fragments, [a])
    await give(net, other if is_fill else one, b)
    await until(lambda: has(plain, "range"), 5)
    if not is_fill or control:
        net.send(other.sets[0].fragments[:1], [a])
    if is_fill:
        for later in range(slot + 1, slot + 30):
            await net.at(later)
            await give(net, net.block(later, sets=1), *nodes)
        assert has(plain, "abandoned")
        net.heal()
        await until(lambda: has(plain, "conflict"), 40)
        await sleep(2)
        # A fill may finish a block that it is fetching when it comes to the conflict.
        net.cut([b], [a, third])
        user = Consumer(a, "--from-slot", first, fill=True)
        await until(lambda: has(user, "conflict"), 40)
        net.heal()
    else:
        await until(lambda: has(plain, "abandoned"), 5)
        user = plain
        await user.move(b, forget=1 - control)
    await within(lambda: has(user, "block"), 20)

    def story(c):
        return [
            " ".join([e["event"], e.get("kind", e.get("reason", ""))]).strip()
            for e in c.events
            if e.get("slot") == slot
        ]

    if is_fill:
        net.say("a plain consumer:", story(plain))
    net.say("the consumer:", told := story(user))
    return "block" in told[told.index("conflict equivocation") :]


main(case)
