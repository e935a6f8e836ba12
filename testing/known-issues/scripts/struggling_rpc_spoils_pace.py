"""The chain is faster than `slot-ms`, which the node has measured. Its RPC slows down for some
seconds and then dies. The feed never breaks.

Options: slot_ms=400 (the chain's slots take 200), crawl_s=10, speed=0.5, dies=1, watch_s=45.
control=1: the RPC dies at full pace. control=2: `slot-ms` is the chain's.
"""

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import BY_RPC, SMALL, AgaveRpc, Chain, follows


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(40)], slot_s=0.2)
    rpc = await AgaveRpc(chain).start()
    node = Node(
        net,
        "lone",
        rpc=rpc.url,
        slot_ms=200 if CONTROL == 2 else opt("slot_ms", 400),
        **BY_RPC,
        **SMALL,
    )
    await net.start([node])
    assert await within(lambda: follows(node, chain), 10), "no tip"
    consumer = Consumer(node, "--live")
    feed = chain.feed([node])
    await sleep(opt("warm_s", 85))  # Until the first tip's trial is over.
    assert len(consumer.blocks) > len(net.signed) - 5, consumer.account(net.signed)
    began = now()
    if CONTROL != 1:
        rpc.lag = lambda: (now() - began) * (1 - opt("speed", 0.5)) / chain.slot_s
    await sleep(opt("crawl_s", 10))
    rpc.is_up = not opt("dies", 1)
    net.say("the RPC is", "up" if rpc.is_up else "down")
    await sleep(opt("watch_s", 45))
    shown = await report(node)
    feed.cancel()
    await sleep(2)
    net.say("window:", shown.get("window"))
    net.say(consumer.account(net.signed))
    return set(net.signed) - set(consumer.blocks)


main(case)
