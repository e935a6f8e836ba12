"""One of eight members is dead. The leader's fragments for one substitute are held back until that
member has the set from the other relays.

Exit 1 if it then leaves out over two fragments that it was named for. control=1 keeps the other
relays' fragments from it instead.
"""

from rigs.basics import opt, sleep
from rigs.cluster import main
from rigs.network import datagrams, tap


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    leader, dead, slow, *others = nodes = net.members(8)
    net.schedule(lambda slot: leader.key)
    await net.start(nodes)
    await dead.stop()
    await sleep(4)
    unheard = others if opt("control", 0) else [leader]
    net.rules("held", net.way(unheard, [slow]) + " udp length > 1200 drop")
    wire = tap()
    named, seen = set(), []
    for slot in range(net.tip() + 1, net.tip() + 17):
        await net.at(slot)
        assert await leader.submit(net.block(slot, sets=1, k=32).sets[0].fragments)
        await sleep(0.05)
        new = list(datagrams(wire))
        held = {data for *ends, data in new if ends == [leader.host, slow.host]}
        net.send(list(held), [slow])
        named |= {data[:1203] for data in held if len(data) in (1203 + 20, 1228 + 20)}
        await sleep(0.1)
        seen += [*new, *datagrams(wire)]
    await sleep(1)
    passed_on = {
        data[:1203] for source, _, data in [*seen, *datagrams(wire)] if source == slow.host
    }
    net.say(f"it passed on {len(named & passed_on)} of {len(named)} fragments with a permit")
    assert len(named) >= 64
    return len(named - passed_on) > 2


main(case)
