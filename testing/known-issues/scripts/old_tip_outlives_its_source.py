"""A node that once had `rpc` is set back to the clock and its schedule files. No host ever calls
SetTip.

With ahead=2000 that RPC's slot was so far ahead, which is why the operator drops it. With
ahead=0 it was right.
control=1 runs on the clock from the first start.
"""

import signal

from rigs.basics import CONTROL, FIRST, SLOT_S, opt, sleep, within
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, main, own_chain
from rigs.commands import report
from rigs.configs import configure, launch
from rigs.epochs import AgaveRpc, Chain
from rigs.rpc import known_tip


async def case(net):
    node, keys = Node(net, "node"), [Key(f"leader{i}") for i in range(5)]
    chain = Chain(net, keys, first=FIRST)
    net.schedule(chain.__getitem__)
    rpc = await AgaveRpc(chain).start()
    rpc.lag = lambda: -opt("ahead", 0)
    configure(
        node, **own_chain(net), tip="clock", window_behind=20, rpc=None if CONTROL else rpc.url
    )
    assert await launch(node) and await within(lambda: known_tip(node), 10)
    await sleep(3)
    await node.stop(signal.SIGTERM)
    configure(node, rpc=None)
    assert await launch(node) and await within(node.ready, 10)
    consumer, cut = Consumer(node), None
    # A chain that few validators have adopted: one turn in four reaches the node. One block lacks
    # its last set.
    for slot in range(chain.tip() + 2, chain.tip() + 90):
        await chain.at(slot)
        if slot // 4 % 4:
            continue
        before, block = net.head, net.block(slot, sets=2, k=4)
        if not cut and before:
            cut, net.head = slot, before
            del net.signed[slot]
        for one in block.sets[: 1 if slot == cut else 2]:
            net.send(one.fragments, [node])
    await sleep(4)
    state = await report(node)
    window, clock = state["window"], chain.tip()
    blamed = [f["detail"] for f in state["findings"] if f["name"] == "silent_host"]
    net.say(
        f"{len(consumer.blocks)} of {len(net.signed)} whole blocks came. The window is "
        f"{window['first']} to {window['last']}, the tip {window['tip']}; ready: "
        f"{state['ready']}; on the host: {blamed}"
    )
    net.say(
        f"the unfinished slot {cut} left the window {(clock - cut - 20) * SLOT_S:.0f} s ago, "
        "and has ended as:",
        consumer.abandoned().get(cut),
    )
    return (
        set(net.signed) - set(consumer.blocks)
        or cut not in consumer.abandoned()
        or blamed
        or abs(window["tip"] - clock) > 5
    )


main(case)
