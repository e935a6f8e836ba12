"""An observer must not trust a key again that its upstream has given up before its eyes.

The upstream rotates from A to B and back, and the observer, which names A, follows both times.
Later a node with B and a copy of `succession` answers at that address, and names false leaders.
control=1: that node lacks the file.
"""

import shutil
import signal

from rigs.basics import CONTROL, until
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, main, write_leaders
from rigs.commands import said, why_not_ready
from rigs.epochs import AgaveRpc, Chain, as_member
from rigs.observers import Observer, keyed, plain


async def case(net):
    first, second, upstream = members = [Node(net, it) for it in ("a", "b", "upstream")]
    kept, dropped, false = upstream.key, Key("dropped"), Key("false")
    chain = Chain(net, [], first=5000, epoch=20)
    chain.staked = lambda epoch: [first.key, second.key, dropped if epoch == 251 else kept]
    rpc = await AgaveRpc(chain).start()
    small = dict(owners=1, log_limit="64MiB")
    for node in members:
        as_member(node, rpc, first, observers=2, window_behind=10, **small)
    observer = Observer(net, "observer", upstream=keyed(upstream), **small)
    await net.start([*members, observer])
    chain.lead([first, second])
    for count, key in enumerate([dropped, kept], 1):
        await chain.at(5000 + 20 * count)
        await until(lambda: upstream.set_identity(key), 10)
        await until(lambda: len(said(observer, "followed an upstream")) >= count, 20)
    await chain.at(5085)
    await upstream.stop(signal.SIGTERM)

    other = Node(net, "other", dropped, observers=2, **small)
    other.host, peers = upstream.host, other.folder / "peers.txt"
    peers.write_text(f"{dropped.text} {plain(other)} 100\n")
    leaders = write_leaders(other.folder / "leaders.json", dict.fromkeys(range(6000), false))
    other.flags |= dict(peers=peers, schedule=leaders, identity=dropped.write(other.folder / "key"))
    other.data.mkdir()
    if not CONTROL and (upstream.data / "succession").exists():
        shutil.copy(upstream.data / "succession", other.data)
    await net.start([other])
    consumer, forged = Consumer(observer, "--from-slot", chain.tip()), set()

    def taken():
        return [slot for slot, it in consumer.blocks.items() if it["id"] in forged]

    for slot in range(chain.tip() + 1, chain.tip() + 70):
        await chain.at(slot)
        block = Block(false, slot, None, sets=1, k=4)
        forged.add(block.id)
        await other.submit(block.sets[0].fragments)
        if len(taken()) >= 3:
            break
    net.say("the false leader's blocks:", taken(), await why_not_ready(observer))
    moves = said(observer, "followed an upstream")
    net.say("given up:", dropped.text, *moves[2:])
    return taken() or moves[2:]


main(case)
