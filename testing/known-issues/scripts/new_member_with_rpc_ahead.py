"""A new member starts on an empty folder, and its RPC is far ahead from the first reply on.

Exit 1 if its consumer lacks a block of the window from before its start, which both peers hold.

Options: far=600 wrong=20 (the slots until the RPC is mended) control=1 (the RPC is right)
"""

from rigs.basics import opt, within
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Net, Node, main
from rigs.rpc import MockRpc


async def case(net: Net) -> bool:
    keys = [Key(name) for name in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    rpc = MockRpc(net)
    rpc.error = 0 if opt("control", 0) else opt("far", 600)
    net.flags |= dict(window_behind=16, log_limit="64MiB")
    new, *peers = nodes = net.members(3)
    new.flags = dict(rpc=rpc.url, schedule=None, genesis_unix_ms=None)

    async def lead(slots: int, to: list[Node]) -> None:
        first = net.tip() + 1
        for slot in range(first, first + slots):
            await net.at(slot)
            net.send(flat(net.block(slot, sets=1, k=2)), to)

    await net.start(peers)
    await lead(4, peers)
    await net.start([new])
    tail = Consumer(new, "--from-slot", min(net.signed))
    await lead(opt("wrong", 20), nodes)
    rpc.error = 0
    await lead(8, nodes)
    is_whole = await within(lambda: set(net.signed) <= set(tail.blocks), 3)
    net.say(tail.account(net.signed))
    return not is_whole


main(case)
