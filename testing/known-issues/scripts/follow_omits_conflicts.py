"""A leader signs a second version of each of a block's ten sets.

Exit 1 if `keelway follow` names fewer of those sets in conflicts than `keelway tail` does.
control=1 sends a second version of only one set.
"""

from rigs.basics import CONTROL, until, within
from rigs.chains import leaders, send
from rigs.cluster import Node, main
from rigs.readers import Reader

SETS = 10


def conflicted_sets(reader):
    return {e["set"] for e in reader.events if e["event"] == "conflict"}


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    await net.start([node])
    slot = net.tip() + 1
    tail, follow = (Reader(node, word, "--from-slot", slot) for word in ("tail", "follow"))
    send(net, net.block(slot, parent=None, sets=SETS, k=4), [node])
    await until(lambda: follow.of(slot, "block"), 10)
    rivals = net.block(slot, parent=None, sets=SETS, k=4).sets[: 1 if CONTROL else SETS]
    net.send([one.fragments[0] for one in rivals], [node])
    await until(lambda: len(conflicted_sets(tail)) == len(rivals), 10)
    has_all = await within(lambda: conflicted_sets(follow) == conflicted_sets(tail), 5)
    net.say(f"tail names {len(rivals)} sets, and follow {len(conflicted_sets(follow))}")
    return not has_all


main(case)
