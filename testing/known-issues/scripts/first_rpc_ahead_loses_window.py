"""Three members have run for a while. A fourth starts on an empty folder, with an RPC whose slot
is `far` too high
for its first `wrong` seconds. Its consumer starts 15 slots before that start, which is inside
the window.
Exit 1 if the consumer lacks one of those blocks `patience` seconds later, though every peer has
it. In the control the RPC is right.

Options: far=600 wrong=10 window=30 patience=45
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.chains import chain_to, leaders
from rigs.cluster import Consumer, main
from rigs.commands import report
from rigs.readers import Reader, story
from rigs.rpc import PlainRpc


async def case(net):
    net.flags = dict(window_behind=opt("window", 30), log_limit="64MiB", owners=1)
    leaders(net, 4)
    node, *peers = nodes = net.members(4)
    rpc = PlainRpc(net)
    node.flags = rpc.flags()
    await net.start(peers)
    chain_to(net, lambda slot: nodes)
    await sleep(10)
    first, rpc.error = net.tip() - 15, 0 if CONTROL else opt("far", 600)
    wanted = set(range(first, first + 25))
    await node.start()
    tail, follower = (
        Consumer(node, "--from-slot", first),
        Reader(node, "follow", "--from-slot", first) if opt("follow", 0) else None,
    )
    asyncio.get_running_loop().call_later(opt("wrong", 10.0), setattr, rpc, "error", 0)
    await until(node.ready, 40)
    verdicts = {
        s: (await node.command("slot", s))[1][0]["verdict"] for s in (first, first + 7, first + 13)
    }
    net.say("ready, and its log has", verdicts)
    await within(lambda: wanted <= set(tail.blocks), opt("patience", 45))
    net.say(tail.account(wanted), story(tail, first), follower and story(follower, first))
    net.say(
        "findings:",
        [
            (it["name"], it["level"])
            for it in (await report(node))["findings"]
            if it["level"] != "ok"
        ],
    )
    for peer in peers:
        assert (await peer.command("slot", first))[1][0]["verdict"] == "block"
    return not wanted <= set(tail.blocks)


main(case)
