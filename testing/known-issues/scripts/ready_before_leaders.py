"""A member on `--rpc` calls itself ready without the blocks of its window, if it does not have
their leaders yet.

how=join: it first starts 2 s after an epoch has turned. control=1: it starts a window later.
how=restart: it restarts after its stored epochs have run out. control=1: it restarts an epoch
sooner.
delay=1.0: the seconds that the RPC takes for each of its two replies of some megabytes.
lasting=1: the member runs on, and a consumer that starts once it is ready must get those blocks
within 50 s.
"""

import signal

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.cluster import Consumer, Node, main
from rigs.epochs import AgaveRpc, Chain, as_member


async def case(net):
    how, behind = opt("how", "join"), 100
    nodes = [Node(net, f"n{i}") for i in range(4)]
    late = nodes[-1]
    chain = Chain(net, [n.key for n in nodes], first=5060, epoch=200, slot_s=0.2)
    rpc, own = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    for n in nodes:
        as_member(n, own if n is late else rpc, nodes[0], slot_ms=200, window_behind=behind)
    await net.start(nodes[:3] if how == "join" else nodes)
    _leading = chain.lead(nodes[:3])
    if how == "join":
        await chain.at(5200 + (behind + 10 if CONTROL else 10))
    else:
        await sleep(3)
        await late.stop(signal.SIGTERM)
        await chain.at(5320 if CONTROL else 5520)
    own.delay = dict.fromkeys(["getLeaderSchedule", "getClusterNodes"], opt("delay", 1.0))
    made = list(net.signed)
    await late.start()
    assert await within(late.ready, 40), "it never became ready"
    took, owed, lasting = (
        now() - late.started,
        [slot for slot in made if slot > chain.tip() - behind + 5],
        opt("lasting", 0),
    )
    # Its log is read as it was at that moment, by a node that stands alone.
    if not lasting:
        await late.stop()
        await late.start(entrypoint=None, identity=None, listen="127.0.0.99:8002")
    consumer = Consumer(late, "--from-slot", owed[0])
    await within(lambda: set(owed) <= set(consumer.blocks), 50 if lasting else 3)
    net.say(
        f"ready {took:.1f} s after its start. Of what its peers held of the window:",
        consumer.account(owed),
        consumer.exits,
    )
    return set(owed) - set(consumer.blocks)


main(case)
