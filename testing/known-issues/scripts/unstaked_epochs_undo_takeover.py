"""A promoted spare that has restarted must be the member again when its validator's stake is back.

The primary is dead. The validator is out of the active set for six epochs, and then in it again.
stop=N, start=N: the epochs of its stop and its start. By default both come before those six.
rotated=1: the spare's `primary` still names the validator's key from before a rotation.
control=1: the spare has not restarted.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import gets_role, said, why_not_ready
from rigs.epochs import AgaveRpc, Chain, as_member


async def case(net):
    first, second, primary, spare = nodes = [Node(net, it) for it in ("a", "b", "primary", "spare")]
    chain, out = Chain(net, [], first=5000, epoch=20), range(252, 258)
    key = Key("new") if opt("rotated", 0) else primary.key

    def staked(epoch):
        own = primary.key if epoch <= 250 else key
        return [first.key, second.key] + [own] * (epoch not in out)

    chain.staked = staked
    rpc = await AgaveRpc(chain).start()
    for node in nodes:
        as_member(node, rpc, first, owners=1, log_limit="64MiB", window_behind=10)
    primary.flags["spares"] = spare.key.text
    entrypoints = [f"{it.host}:8002" for it in (primary, first)]
    spare.flags |= dict(primary=primary.key.text, entrypoint=entrypoints)
    await net.start(nodes)
    chain.lead([first, second])
    await primary.stop()
    assert await spare.set_identity(primary.key) and await gets_role(spare, "member", 10)
    if opt("rotated", 0):
        await chain.at(251 * 20)
        await until(lambda: spare.set_identity(key), 10)
    if not CONTROL:
        await chain.at(opt("stop", 0) * 20)
        await spare.stop(signal.SIGTERM)
        await chain.at(opt("start", 0) * 20)
        await spare.start()
    await chain.at(out.stop * 20)
    consumer = Consumer(spare, "--from-slot", chain.tip())
    has_blocks = await within(lambda: len(consumer.blocks) > 10, 40)
    net.say(len(consumer.blocks), "blocks;", await spare.role(), await why_not_ready(spare))
    net.say(*said(spare, "took over"))
    return not has_blocks


main(case)
