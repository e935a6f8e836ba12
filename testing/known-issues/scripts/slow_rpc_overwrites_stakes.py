"""A slow second RPC must not replace an epoch's exact stakes with counts of slots.

It takes 8 s for `getLeaderSchedule`, and lacks the call for stakes. A member with stake and no
leader slot must stay one. control=1: the second RPC is as quick as the first.
"""

import time

from rigs.api import fields, repeated
from rigs.basics import CONTROL, now, sleep
from rigs.cluster import Consumer, Node, light, main
from rigs.rpc import EPOCH, MockRpc

EPOCHS_FIELD, TOTAL_STAKE_FIELD = 60, 5


class Exact(MockRpc):
    def answer(self, method, params):
        if method == "getVatActiveSetRankMap":
            ranks = [{"nodePubkey": n.key.text, "stake": 10**9} for n in self.net.nodes]
            return {"value": {"totalStake": 10**9 * len(ranks), "validators": ranks}}
        return super().answer(method, params)


class Slow(MockRpc):
    def answer(self, method, params):
        time.sleep(8 * (method == "getLeaderSchedule" and not CONTROL))
        return super().answer(method, params)


async def case(net):
    light(net)
    net.flags["memory_limit"] = "400MiB"
    nodes = [Node(net, f"n{i}") for i in range(3)]
    net.schedule(lambda slot: nodes[slot // 2 % 2].key)
    net.flags |= dict(rpc=[Exact(net).url, Slow(net).url], schedule=None, genesis_unix_ms=None)
    for n in nodes:
        n.flags |= dict(identity=n.key.write(n.folder / "key"), entrypoint=f"{nodes[0].host}:8002")
    await net.start(nodes)
    await sleep(1)
    net.lead(nodes)
    small, tail = nodes[2], Consumer(nodes[2], "--live")
    counted, unready, end = 0, 0, now() + 25
    while now() < end:
        await sleep(0.5)
        epochs = map(fields, repeated(await nodes[0].call("Status"), EPOCHS_FIELD))
        counted += 0.5 * any(it.get(1) == EPOCH == it[TOTAL_STAKE_FIELD] for it in epochs)
        unready += 0.5 * (not await small.ready())
    delay = max(e["at"] - net.signed[s].made for s, e in tail.blocks.items())
    net.say(
        f"counts stood for stakes for {counted} s; unready {unready} s; worst delay {delay:.2f} s"
    )
    return counted > 0


main(case)
