"""The chain restarts, and each operator does as docs/operating.md says. The observer's operator is
quicker than the upstream's. The observer must get the new chain's blocks, at least after a further
restart, or else `status` must name the step. control=1 has the upstream go first.
"""

import signal

import rigs.blocks
from rigs.basics import CONTROL, until, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main
from rigs.commands import for_people, last_said
from rigs.observers import Observer, keyed, lone_upstream


async def case(net):
    leaders(net)
    upstream = lone_upstream(net, "upstream", owners=1, log_limit="64MiB")
    observer = Observer(net, "observer", upstream=keyed(upstream), owners=1, log_limit="64MiB")
    await net.start([upstream, observer])
    feed, tail = chain(net, [upstream]), Consumer(observer)
    await until(lambda: len(tail.blocks) > 3, 20)
    feed.cancel()
    await tail.stop()
    rigs.blocks.CHAIN = upstream.flags["chain_version"] = 77
    for node in [upstream, observer] if CONTROL else [observer, upstream]:
        await node.stop(signal.SIGTERM)
        assert (await for_people(node, "log", "reset"))[0] == 0
        assert await node.start()
    chain(net, [upstream])
    theirs, tail = Consumer(upstream), Consumer(observer)
    await until(lambda: theirs.blocks, 10)
    if await within(lambda: tail.blocks, 15):
        return False
    await observer.stop(signal.SIGTERM)
    await observer.start()
    if await within(lambda: tail.blocks, 15):
        return False
    text = (await for_people(observer, "status"))[1]
    net.say(text[text.find("FAIL") :], last_said(observer))
    return "log reset" not in text


main(case)
