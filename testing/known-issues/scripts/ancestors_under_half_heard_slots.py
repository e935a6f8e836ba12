"""A lone node hears nothing of 10 blocks, only the first set of the next 34, nothing of 2, and
then all. The chain has no fork, so each of those slots must end. Control: it hears the first set
of those 2 as well.
"""

from rigs.basics import opt, spans, until
from rigs.blocks import Key
from rigs.cluster import Node, User, main


async def case(net):
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda slot: keys[slot % 4])
    node = Node(net, "n", window_behind=8, log_limit="64MiB")
    await net.start([node])
    first = net.tip() + 1
    user = User(node, "--from-slot", first)
    sets_heard = [2] * 2 + [0] * 10 + [1] * 34 + [opt("control", 0)] * 2 + [2] * 22
    for slot, heard in enumerate(sets_heard, first):
        await net.at(slot)
        for one in net.block(slot, sets=2, k=4).sets[:heard]:
            net.send(one.fragments, [node])
    await until(lambda: slot in user.blocks, 10)
    unnamed = set(net.signed) - set(user.blocks) - set(user.abandoned()) - user.gaps()
    net.say(f"ancestors without an event: {spans(unnamed)}")
    return unnamed


main(case)
