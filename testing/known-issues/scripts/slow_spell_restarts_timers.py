"""A node on `--rpc` hears one leader in four, of 200. All settings of the window are the defaults.
Each turn that it hears descends from a block that it lacks, whose `gap` is due within 62 s (G6).

how=rpc:   once in `every` s the RPC runs at half speed for 14 s, and then catches up.
           It is 18 slots behind at most.
how=chain: the chain itself does, and the RPC is right.
how=cut:   the node is a member, and is cut off once, for `cut` s. Only later turns are judged.
control=1: none of these.

Options: how=rpc secs=330 every=50 cut=120 speed=0.5
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Consumer, Node, light, main
from rigs.epochs import BY_RPC, AgaveRpc, Chain


async def case(net):
    how, secs = opt("how", "rpc"), opt("secs", 330)
    keys = [Key(f"leader{i}") for i in range(200)]

    class Turns(Chain):
        def __getitem__(self, slot):
            return keys[slot // 4 % len(keys)]

    chain = Turns(net, keys, epoch=4000)
    rpc, lag = await AgaveRpc(chain).start(), [0]
    rpc.lag = lambda: lag[0]
    light(net)
    net.flags |= BY_RPC | dict(rpc=rpc.url, slot_ms=400, memory_limit=None)
    nodes = net.members(3) if how == "cut" else [Node(net, "node")]
    await net.start(nodes)
    consumer, began, judged_from = Consumer(nodes[0], "--from-slot", chain.tip()), now(), now()
    if how == "cut":
        judged_from += 5 + opt("cut", 120) + 10

    async def trouble():
        if how == "cut":
            await sleep(5)
            net.cut(nodes[:1], nodes[1:] + ["127.0.1.1"])
            await sleep(opt("cut", 120))
            return net.heal()
        while True:
            await sleep(opt("every", 50) - 14)
            for _ in range(140):
                await sleep(0.1)
                lost = 0.1 * (1 - opt("speed", 0.5))
                if how == "rpc":
                    lag[0] += lost / 0.4
                else:
                    chain.zero += lost
            lag[0] = 0

    _task = CONTROL or asyncio.ensure_future(trouble())
    slot, turns = chain.tip() + 4, []
    while now() < began + secs:
        slot += 1
        while chain.tip() < slot:
            await sleep(0.02)
        block = net.block(slot, sets=1, k=2)
        if slot // 4 % 4 == 0:
            net.send(block.sets[0].fragments, nodes)
            turns += [slot] * (slot % 4 == 0 and now() > judged_from)
    assert set(turns) <= set(consumer.blocks), consumer.account(turns)
    gaps, waits = [e for e in consumer.events if e["event"] == "gap"], []
    for slot in turns:
        at = next((e["at"] for e in gaps if e["first_slot"] <= slot - 1 <= e["last_slot"]), None)
        wait = (at or now()) - consumer.blocks[slot]["at"]
        waits += [(round(wait), at)] * bool(at or wait > 62)
    net.say(
        "seconds from each turn to its parent's gap (+: none yet):",
        *(f"{w}{'' if at else '+'}" for w, at in waits),
    )
    return max(w for w, _ in waits) > 70


main(case)
