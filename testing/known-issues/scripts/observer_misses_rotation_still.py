"""An observer that was away must learn of a rotation from the node that ran `set-identity`.

A spare that the observer knows takes over, and later rotates the key.
control=1: the observer is back before the rotation.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import gets_role, why_not_ready
from rigs.epochs import AgaveRpc, Chain, as_member
from rigs.observers import Observer, keyed, plain


async def case(net):
    nodes = [Node(net, it) for it in ("a", "b", "upstream", "spare")]
    first, second, upstream, spare = nodes
    old, new = upstream.key, Key("new")
    chain = Chain(net, [], first=5000, epoch=40)
    chain.staked = lambda epoch: [first.key, second.key, old if epoch < 126 else new]
    rpc = await AgaveRpc(chain).start()
    for node in nodes:
        as_member(node, rpc, first, owners=1, log_limit="64MiB", observers=2)
    upstream.flags["spares"] = spare.key.text
    spare.flags |= dict(primary=old.text, entrypoint=[plain(upstream), plain(first)])
    observer = Observer(net, "observer", upstream=keyed(upstream), owners=1, log_limit="64MiB")
    await net.start(nodes)
    await net.start([observer])
    chain.lead([first, second])
    await chain.at(5030)
    await observer.stop(signal.SIGTERM)
    await upstream.stop()
    assert await spare.set_identity(old) and await gets_role(spare, "member", 10)
    await net.start([observer] * CONTROL)
    await chain.at(max(5040, chain.tip() + 5))
    await until(lambda: spare.set_identity(new), 10)
    assert await gets_role(spare, "member", 10) and await within(spare.ready, 40)
    if not observer.up:
        await observer.start()
    consumer = Consumer(observer, "--from-slot", chain.tip() + 5)
    has_blocks = await within(lambda: len(consumer.blocks) > 10, 45)
    net.say(len(consumer.blocks), "blocks;", await why_not_ready(observer))
    return not has_blocks


main(case)
