"""A node takes its tip from a mock RPC that is wrong, while the chain runs on.

Exit 1 if the consumer lacks a block, or if the tip stays wrong once the RPC is mended.
how=stays: the RPC jumps 600 slots ahead amid the blocks, for longer than `window-behind`.
how=halt: it jumps while no blocks come, and the node restarts before they come again.
how=creeps: it runs ahead by 12 slots with each poll.
how=first-ahead, how=first-lags: it is 600 slots off from its first reply on.
how=replayed: it lags so, and someone sends the blocks of its slots in step with it.
The node stands alone, or has `peers` that go by the clock, or with all=1 by the same RPC.

Options: how=stays|halt|creeps|first-ahead|first-lags|replayed far=600 peers=0 all=1 control=1
"""

from rigs.basics import opt, sleep, within
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Net, Node, main
from rigs.rpc import MockRpc, tip_of

FAR, WINDOW_BEHIND = opt("far", 600), 10


async def case(net: Net) -> bool:
    how, keys = opt("how", "stays"), [Key(name) for name in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    rpc = MockRpc(net)
    rpc.error = {"first-ahead": FAR, "first-lags": -FAR, "replayed": -FAR}.get(how, 0)
    net.flags |= dict(window_behind=WINDOW_BEHIND, log_limit="64MiB")
    nodes = net.members(1 + peers) if (peers := opt("peers", 0)) else [Node(net, "node")]
    node = nodes[0]
    for it in nodes if opt("all", 0) else [node]:
        it.flags = dict(rpc=rpc.url, schedule=None, genesis_unix_ms=None)
    await net.start(nodes)
    await sleep(1)
    tail = Consumer(node, "--from-slot", net.tip())

    async def lead(slots: int) -> None:
        first = net.tip() + 1
        for slot in range(first, first + slots):
            await net.at(slot)
            net.send(flat(net.block(slot, sets=1, k=2)), nodes)
            if how == "replayed":
                old = slot - FAR
                net.send(flat(Block(net.leader[old], old, None, sets=1, k=2)), nodes)

    async def is_tip_right() -> bool:
        return abs(await tip_of(node) - net.tip()) <= 4

    await lead(8)
    if how == "halt":
        await sleep(8)
    if how in ("stays", "halt"):
        rpc.error = FAR
    if how == "halt":
        await sleep(2)
        await node.stop()
        await net.start([node])
    rpc.drift = 12 * (how == "creeps")
    await lead(3 * WINDOW_BEHIND)
    rpc.error = rpc.drift = 0
    await lead(8)
    is_mended = await within(is_tip_right, 1)
    is_whole = await within(lambda: set(net.signed) <= set(tail.blocks), 3)
    net.say(tail.account(net.signed), f"; the tip is right again: {is_mended}")
    return not (is_whole and is_mended)


main(case)
