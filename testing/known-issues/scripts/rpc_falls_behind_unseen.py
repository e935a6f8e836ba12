"""A lone node's RPC falls behind during a short break in the node's feed. After the break the
node refuses every block.

Options: break_s=16, speed=0.4 (the RPC's pace during the break), after=1.0 (its pace
afterwards), watch_s=40.
control=1: the same break, with an RPC that keeps up. control=2: the same RPC, with no break.
"""

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import BY_RPC, SMALL, AgaveRpc, Chain, follows


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(12)], slot_s=0.2)
    rpc = await AgaveRpc(chain).start()
    node = Node(net, "lone", rpc=rpc.url, slot_ms=200, **BY_RPC, **SMALL)
    await net.start([node])
    assert await within(lambda: follows(node, chain), 10), "no tip"
    consumer = Consumer(node, "--live")
    feed = chain.feed([node])
    await sleep(opt("warm_s", 88))  # Until the first tip's trial is over.
    assert len(consumer.blocks) > len(net.signed) - 5, consumer.account(net.signed)
    began, break_s, speed, after = now(), opt("break_s", 16), opt("speed", 0.4), opt("after", 1.0)
    if CONTROL != 1:
        rpc.lag = lambda: (
            (
                min(now() - began, break_s) * (1 - speed)
                + max(0, now() - began - break_s) * (1 - after)
            )
            / chain.slot_s
        )
    if CONTROL != 2:
        chain.feeds = []
    await sleep(break_s)
    chain.feeds, first, asked = [node], chain.tip() + 1, rpc.calls["getHealth"]
    await sleep(opt("watch_s", 40))
    shown = await report(node)
    feed.cancel()
    await sleep(2)
    sent = [slot for slot in net.signed if slot >= first]
    net.say(
        f"the RPC is {int(rpc.lag())} slots behind; getHealth calls since the break: "
        f"{rpc.calls['getHealth'] - asked}"
    )
    net.say("status:", [it["name"] for it in shown["findings"]], shown.get("rpcs"))
    net.say("sent after the break:", consumer.account(sent))
    return set(sent) - set(consumer.blocks)


main(case)
