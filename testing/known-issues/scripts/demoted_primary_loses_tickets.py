"""A spare takes over from its running primary, which then follows it.
Exit 1 if, `wait` seconds later, under half of the packets that the follower gets have a ticket
that it honours. The control has no takeover, and looks at the spare.

Options: wait=10
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import main
from rigs.commands import gets_role, report
from rigs.joining import Epochs, cluster, member


async def case(net):
    *others, primary = nodes = cluster(net, 4)
    spare = member(net, "spare", primary, primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    stakes = {n.key: 10 for n in nodes}
    Epochs(net, 1000, lambda _: stakes, lambda slot: others[slot // 2 % 3].key)
    await net.start(net.nodes)
    net.lead(others)
    await sleep(4)
    if not CONTROL:
        assert await spare.set_identity(primary.key) and await gets_role(primary, "spare", 6)
    follower = spare if CONTROL else primary
    await sleep(opt("wait", 10))
    before = await report(follower)
    await sleep(5)
    after = await report(follower)
    ticketed, packets = (
        count(after) - count(before)
        for count in (
            lambda it: it["flood"]["ticketed_packets"],
            lambda it: sum(it["outcomes"].values()),
        )
    )
    assert packets
    net.say(ticketed, "of", packets, "packets had a ticket")
    return 2 * ticketed < packets


main(case)
