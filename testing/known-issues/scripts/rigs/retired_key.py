"""A spare whose data folder has a key that its primary has since retired."""

from rigs.basics import CONTROL, until, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node
from rigs.commands import gets_role, said, why_not_ready
from rigs.epochs import AgaveRpc, Chain, as_member


async def start_after_rotation(net, epoch, admits_only_old_key=False):
    """Starts the spare in `epoch`. Epochs have 40 slots, and the key changes at epoch 126."""
    first, second, primary, spare = nodes = [Node(net, it) for it in ("a", "b", "primary", "spare")]
    old, new = primary.key, Key("new")
    chain = Chain(net, [], first=5000, epoch=40)
    chain.staked = lambda epoch: [first.key, second.key, old if epoch < 126 else new]
    rpc = await AgaveRpc(chain).start()
    for node in nodes:
        as_member(node, rpc, first, owners=1, log_limit="64MiB", window_behind=20)
    primary.flags["spares"] = spare.key.text
    spare.flags |= dict(primary=old.text, entrypoint=[f"{it.host}:8002" for it in (primary, first)])
    await net.start(nodes)
    chain.lead([first, second])
    if not CONTROL:
        assert await spare.set_identity(old) and await gets_role(primary, "spare", 10)
    await spare.stop()
    await until(lambda: primary.set_identity(old), 10)
    if admits_only_old_key:
        await primary.stop()
        primary.flags["spares"] = old.text
        await net.start([primary])
    await chain.at(126 * 40)
    await until(lambda: primary.set_identity(new), 10)
    await chain.at(epoch * 40 + 5)
    assert await gets_role(primary, "member", 10) and await primary.ready()
    spare.flags["primary"] = new.text
    await spare.start()
    return spare


async def lacks_blocks(net, spare, seconds):
    consumer = Consumer(spare, "--from-slot", net.tip())
    has_blocks = await within(lambda: len(consumer.blocks) > 10, seconds)
    net.say(len(consumer.blocks), "blocks;", await spare.role(), await why_not_ready(spare))
    net.say(*said(spare, "took over"))
    return not has_blocks
