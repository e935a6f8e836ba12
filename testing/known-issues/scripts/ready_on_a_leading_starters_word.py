"""As ready_on_a_starters_word.py, but one of the two starters leads a slot, and its host submits
that block while it is not ready. For their first 10 s, the two reach only each other.

Exit 1 if one says ready without the window, which the other three hold.
  control=1 (no block is submitted)    spare=1 (the node has a spare)    reject=ICMP-TYPE
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Key, flat
from rigs.chains import TINY, send_next
from rigs.cluster import Node, main
from rigs.commands import report


async def case(net):
    net.flags |= dict(owners=1, window_behind=400, log_limit="64MiB")
    *holders, starter, node = net.members(5)
    turn, other = net.tip() + 30, Key("leader")
    net.schedule(lambda slot: starter.key if slot >= turn else other)
    await net.start(holders)
    await send_next(net, holders, 12, sets=1, k=4)
    await net.at(max(turn, net.head.slot + 1))
    net.cut([node, starter], holders)
    if kind := opt("reject", ""):
        net.rules(
            "cut",
            net.way([node, starter], holders) + f" reject with icmp type {kind}",
            net.way(holders, [node, starter]) + " ip protocol != icmp drop",
        )
    await starter.start()
    if not CONTROL:
        assert await starter.submit(flat(net.block(net.tip(), **TINY)))
    if opt("spare", 0):
        spare = Node(net, "spare", primary=node.key.text)
        node.flags["spares"] = spare.key.text
        await spare.start()
    await node.start()
    if not await within(node.ready, 10):
        net.heal()
    held = []
    for it in node, starter:
        await until(it.ready, 60)
        held.append((await report(it))["blocks"])
        net.say(it, "is ready with", held[-1], "of", len(net.signed), "blocks")
    return min(held) < 9


main(case)
