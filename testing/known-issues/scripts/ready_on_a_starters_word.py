"""Two of five members start together, and lack the window. For their first seconds, they
reach only each other.

Exit 1 if one says ready without the window, which the other three hold. control=1 cuts no link.
Options: cut=10, in seconds; how=drop, or reject for a firewall that answers with ICMP errors
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import leaders, send_next
from rigs.cluster import main
from rigs.commands import report


async def case(net):
    net.flags |= dict(owners=1, window_behind=400)
    leaders(net)
    *holders, starter, node = net.members(5)
    await net.start(holders)
    await send_next(net, holders, 12, sets=1, k=4)
    if opt("how", "drop") == "reject" and not CONTROL:
        ways = net.way([node, starter], holders), net.way(holders, [node, starter])
        net.rules("cut", *(f"{way} ip protocol != icmp reject" for way in ways))
    elif not CONTROL:
        net.cut([node, starter], holders)
    await starter.start()
    await node.start()
    if not await within(node.ready, opt("cut", 10)):
        net.heal()
        await until(node.ready, 60)
    net.say("ready with", held := (await report(node))["blocks"], "of 12 blocks")
    return held < 9


main(case)
