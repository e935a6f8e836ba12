"""A node on `--rpc` whose epoch store is full, as any is after 25 to 35 of Solana's epochs,
never takes another epoch.

how=reset: the node is stopped for two epochs, and its log is reset. control=1 leaves out the
reset.
how=root: the host set its root once, and the log has long been trimmed past it. control=1 sets
no root.
Epochs have Solana's 432,000 slots and 2,500 validators. The chain skips to each one's end, so
that weeks pass in a minute.
"""

import signal
import subprocess

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import BY_RPC, AgaveRpc, Chain, follows, stored
from rigs.rpc import known_tip


async def case(net):
    how, length = opt("how", "reset"), 432_000
    chain = Chain(
        net,
        [Key(f"leader{i}") for i in range(2500)],
        first=900 * length + 1000,
        epoch=length,
        slot_s=0.1,
    )
    rpc = await AgaveRpc(chain).start()
    node = Node(
        net,
        "lone",
        rpc=rpc.url,
        slot_ms=100,
        window_behind=12,
        window_ahead=8,
        owners=2,
        log_limit="16MiB",
        **BY_RPC,
    )
    await net.start([node])
    assert await within(lambda: follows(node, chain), 15), "no tip"

    async def burst(**shape):
        tip, net.head = chain.tip(), None
        for slot in range(tip - 10, tip + 1):
            for one in net.block(slot, **shape).sets:
                net.send(one.fragments, [node])
                await sleep(0.002)

    if how == "root" and not CONTROL:
        assert await node.set_root(chain.tip() - 32)
    for number in range(901, 901 + opt("epochs", 35)):
        rpc.leaders(number + 1)
        chain.skip_to(number * length + 1000)
        if not await within(lambda: follows(node, chain), 8):
            break
        await burst(sets=opt("sets", 6), k=16)
        await within(lambda: (number + 1) * length in stored(node), 3)
    net.say(
        f"the chain is in epoch {number}; {len(stored(node))} epochs are stored, "
        f"{stored(node)[0] // length} to {stored(node)[-1] // length}"
    )
    if how == "reset":
        assert stored(node)[0] > 899 * length, "the store is not full"
        await node.stop(signal.SIGTERM)
        if not CONTROL:
            subprocess.run(
                [net.binary, "log", "reset", "--data-dir", node.data],
                check=True,
                stdout=subprocess.DEVNULL,
            )
        chain.skip_to((number + 2) * length + 1000)
        await node.start()
    await until(lambda: follows(node, chain), 15)
    await sleep(2)
    net.signed, net.head = {}, None
    consumer = Consumer(node, "--from-slot", chain.tip())
    feed = chain.feed([node])
    await sleep(8)
    shown = await report(node)
    feed.cancel()
    await sleep(2)
    net.say("tip:", await known_tip(node), "RPC:", shown.get("rpcs"), "log:", shown.get("log"))
    net.say(consumer.account(net.signed))
    return set(net.signed) - set(consumer.blocks)


main(case)
