"""The setting `slot-ms` should win over `SetEpoch`'s `slot_ms`. It does not if it keeps the
length that the chain had before.

The host announces 100 ms for the next epoch, the change is called off, and the operator sets
`400@SLOT` and reloads. control=1: no announcement.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import SMALL, Chain, follows


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(12)], first=5985)
    config = net.folder / "keelway.toml"
    config.write_text("slot-ms = [400]\n")
    node = Node(net, "lone", config=config, schedule=None, **SMALL)
    assert await node.start()
    assert await chain.set_epoch(node, 5) and await chain.set_epoch(
        node, 6, None if CONTROL else 100
    )
    config.write_text(f'slot-ms = [400, "{opt("ms", 400)}@6000"]\n')
    subprocess.run([net.binary, "reload", "--data-dir", node.data], check=True)
    assert chain.tip() < 6000
    if opt("restart", 0):
        await node.stop(signal.SIGTERM)
        await node.start()
    consumer = Consumer(node, "--from-slot", chain.tip())
    feed = chain.feed([node])
    await chain.at(6000 + opt("slots", 240))
    shown = await report(node)
    feed.cancel()
    await sleep(2)
    net.say("window:", shown.get("window"))
    net.say(consumer.account(net.signed))
    return set(net.signed) - set(consumer.blocks) or not await follows(node, chain)


main(case)
