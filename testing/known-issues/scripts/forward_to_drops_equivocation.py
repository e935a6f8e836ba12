"""A node forwards to a second one that has no peers. A leader signs two versions of a set.
how=early: the first node abandons the slot. how=late: it has delivered it.

Exit 1 if the second node never reports the conflict. In the control the leader breaks the chain
of roots instead, and that proof is passed on.

Options: how=early|late|overlap|parity_overlap member=1
"""

from rigs.basics import opt, sleep, until, within
from rigs.blocks import Block, Key, any_set
from rigs.cluster import Consumer, Node, main


async def case(net):
    keys = [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    net.flags = dict(log_limit="64MiB")
    down = Node(net, "down", peers=None, identity=None)
    ups = net.members(2) if opt("member", 0) else [Node(net, "up")]
    up = ups[0]
    up.flags["forward_to"] = f"{down.host}:8002"
    await net.start(ups + [down])
    consumers = Consumer(up), Consumer(down)
    slot = net.tip()
    one, other = (Block(net.leader[slot], slot, None, sets=2) for _ in "ab")
    whole = [f for s in one.sets for f in s.fragments]
    if opt("control", 0):
        sent = one.sets[0].fragments + other.sets[1].fragments
    elif opt("how", "early") == "early":
        sent = whole[:1] + other.sets[0].fragments[:1] + whole[1:]
    elif "overlap" in opt("how", ""):
        first = any_set(net.leader[slot], slot, 8, 8)
        is_parity = opt("how", "") == "parity_overlap"
        second = any_set(
            net.leader[slot],
            slot,
            8,
            8,
            start=8 if is_parity else 4,
            first_parity=4 if is_parity else 8,
            chained=first.root,
        )
        sent = first.data + first.parity + (second.parity if is_parity else second.data)[:1]
    else:
        sent = whole + other.sets[0].fragments
    for fragment in sent:
        net.send([fragment], [up])
        await sleep(0.002)

    def proved(c):
        return any(e["event"] == "conflict" and e["proof"] for e in c.events)

    await until(lambda: proved(consumers[0]), 5)
    await within(lambda: proved(consumers[1]), 10)
    for c in consumers:
        net.say(
            c.name,
            [" ".join([e["event"], e.get("kind", e.get("reason", ""))]).strip() for e in c.events],
        )
    return not proved(consumers[1])


main(case)
