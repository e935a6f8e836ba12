"""Liars sign slots that are minutes ahead, just after nodes have started on a sound RPC.

They lead a ninth of the slots, but three fifths of one far stretch.
judge=stream: exit 1 if a consumer lacks a block or gets a false gap, or if a node is not ready.
judge=tip: exit 1 if a node's tip ever leaves the chain, or if `status` blames the RPC or names a
missing ancestor. That is tried again after a restart.
With `slow`, the chain's clock is so many seconds slow, and the liars send before any honest leader.
The last `by_clock` members have no RPC.

Options: nodes=3 judge=stream|tip slow=0 by_clock=0 control=1
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Net, Node, main
from rigs.rpc import MockRpc, tip_of

FAR, WINDOW_BEHIND = 1900, 20
ALARMS = ("rpc", "wrong_tip", "missing_ancestor")


async def case(net: Net) -> bool:
    honest, liars = [Key(name) for name in "abcd"], [Key(name) for name in "xy"]

    def leader_of(slot: int) -> Key:
        turn = slot // 4
        lies = turn % 5 < 3 if abs(slot - FAR) < 200 else turn % 9 == 8
        return liars[turn % 2] if lies else honest[turn % 4]

    net.schedule(leader_of)
    net.flags |= dict(schedule=None, genesis_unix_ms=None, log_limit="64MiB", owners=1)
    rpc = MockRpc(net)
    rpc.slow_s = opt("slow", 0)
    net.flags |= dict(rpc=rpc.url, window_behind=WINDOW_BEHIND)
    count = opt("nodes", 3)
    nodes = net.members(count) if count > 1 else [Node(net, "node")]
    for node in nodes[count - opt("by_clock", 0) :]:
        node.flags = dict(
            rpc=None, schedule=net.folder / "schedule.json", genesis_unix_ms=net.genesis_ms
        )
    await net.start(nodes)
    await sleep(1)
    tails = [Consumer(node, "--from-slot", net.tip()) for node in nodes]

    errors = [0]

    async def lead(slots: int) -> None:
        first = net.tip() + 1
        for slot in range(first, first + slots):
            await net.at(slot)
            errors.extend([await tip_of(node) - net.tip() for node in nodes])
            if leader_of(slot) in honest:
                net.send(flat(net.block(slot, sets=1, k=2)), nodes)

    await lead(0 if rpc.slow_s else 4)
    for slot in range(FAR - 100, FAR):
        if leader_of(slot) in liars and not CONTROL:
            net.send(flat(Block(leader_of(slot), slot, None, sets=1, k=2)), nodes)
    await lead(4 * WINDOW_BEHIND)
    is_whole = await within(lambda: all(set(net.signed) <= set(it.blocks) for it in tails), 3)
    false_gaps = {slot for it in tails for slot in it.gaps() if slot in net.signed}
    unready = [node for node in nodes if not await node.ready()]
    net.say(f"whole: {is_whole}; {len(false_gaps)} false gaps; not ready: {unready}")
    if opt("judge", "stream") == "stream":
        return not is_whole or bool(false_gaps or unready)

    async def false_alarms() -> set[str]:
        _, [report], _ = await nodes[0].command("status")
        alarms = [it for it in report["findings"] if it["level"] != "ok"]
        return {it["detail"] for it in alarms if it["name"] in ALARMS}

    alarms, settled = await false_alarms(), errors[-len(nodes) :]
    await nodes[0].stop()
    await net.start(nodes[:1])
    await lead(WINDOW_BEHIND)
    alarms |= await false_alarms()
    net.say(f"tips were up to {max(errors)} slots ahead, and {errors[-1]} at the end; {alarms=}")
    return max(errors) > 4 or min(settled + errors[-len(nodes) :]) < -4 or bool(alarms)


main(case)
