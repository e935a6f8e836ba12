"""A leader signs a second version of each set of a delivered block. A subscriber must get a
`conflict` for each set. A follower gets the first, which has the proof.

Options: sets=2000
"""

from rigs.basics import opt, until, within
from rigs.blocks import Block
from rigs.chains import give, lone_with_consumer
from rigs.cluster import main
from rigs.readers import Reader


async def case(net):
    node, tail, key = await lone_with_consumer(net, owners=1)
    slot, sets = net.tip() + 2, opt("sets", 2000)
    first, second = (Block(key, slot, None, sets=sets, k=2) for _ in range(2))
    follower = Reader(node, "follow", "--from-slot", slot)
    await give(net, first, node)
    await until(lambda: follower.has(first), 20)
    await give(net, second, node)

    def named(user):
        return {it["set"] for it in user.events if it["event"] == "conflict"}

    is_whole = await within(lambda: len(named(tail)) == sets and named(follower), 20)
    net.say(f"of {sets} sets, tail names {len(named(tail))} and follow {len(named(follower))}")
    return not is_whole


main(case)
