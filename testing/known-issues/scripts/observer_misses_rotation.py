"""An observer must follow its upstream's new key, also if it restarts at that moment.

control=1: it is back before the rotation. way=cut: it is cut off for that time instead.
restart=1: the upstream restarts with its new key meanwhile. wipe=1: the observer loses its folder.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import gets_role, why_not_ready
from rigs.epochs import AgaveRpc, Chain, as_member
from rigs.observers import Observer, keyed


async def case(net):
    first, second, upstream = members = [Node(net, it) for it in ("a", "b", "upstream")]
    old, new = upstream.key, Key("new")
    chain = Chain(net, [], first=5000, epoch=40)
    chain.staked = lambda epoch: [first.key, second.key, old if epoch < 126 else new]
    rpc = await AgaveRpc(chain).start()
    for node in members:
        as_member(node, rpc, first, owners=1, log_limit="64MiB", observers=2)
    observer = Observer(net, "observer", upstream=keyed(upstream), owners=1, log_limit="64MiB")
    await net.start([*members, observer])
    chain.lead([first, second])

    async def rotate():
        await until(lambda: upstream.set_identity(new), 10)
        assert await gets_role(upstream, "member", 10)

    await chain.at(126 * 40)
    is_cut = opt("way", "restart") == "cut"
    if is_cut:
        net.cut([observer], members)
        await until(lambda: why_not_ready(observer), 20)
    else:
        await observer.stop(signal.SIGTERM)
    if not CONTROL:
        await rotate()
    if opt("restart", 0):
        await upstream.stop(signal.SIGTERM)
        await upstream.start(identity=new.write(upstream.folder / "new.json"))
    if opt("wipe", 0):
        observer.wipe()
    if is_cut:
        net.heal()
    else:
        await observer.start()
    if CONTROL:
        await until(observer.ready, 20)
        await chain.at(chain.tip() + 5)
        await rotate()
    consumer = Consumer(observer, "--from-slot", chain.tip() + 5)
    has_blocks = await within(lambda: len(consumer.blocks) > 10, 45)
    net.say(len(consumer.blocks), "blocks;", await why_not_ready(observer))
    return not has_blocks


main(case)
