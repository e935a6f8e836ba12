"""Three members have the first as their only entrypoint. That one loses its data folder, and is
cut off for 15 s from its next start, which is longer than its window. Then the network heals.

Exit 1 if its `history` or `fetch` meanwhile denies a block that the others hold, or if it does not
get every block afterwards. The control is not cut off.
"""

import asyncio

from rigs.api import epoch_led_by_last
from rigs.basics import CONTROL, sleep, spans, until, within
from rigs.blocks import Key
from rigs.chains import TINY, broadcast
from rigs.cluster import Net, Node, User, main

EPOCH_SLOTS = 4000


async def start(nodes: list[Node], staked: list[Key], is_cut_off: bool = False) -> None:
    """As their host, gives them one epoch that the last key leads."""
    epoch = epoch_led_by_last(staked, EPOCH_SLOTS)
    await asyncio.gather(*(node.start() for node in nodes))
    for node in nodes:
        assert await node.call("SetEpoch", epoch)
    for node in [] if is_cut_off else nodes:
        await until(node.ready, 30)


async def case(net: Net) -> bool:
    first, *others = nodes = [Node(net, f"n{i}") for i in range(3)]
    net.flags = dict(log_limit="64MiB", owners=1, window_behind=10, schedule=None)
    for node in nodes:
        identity = node.key.write(node.folder / "key.json")
        node.flags = dict(identity=identity, entrypoint=f"{first.host}:8002")
    staked = [node.key for node in nodes] + [Key("leader")]
    net.schedule(lambda _: staked[-1])
    await start(nodes, staked)
    broadcast(net, lambda: others, **TINY)
    await sleep(4)
    old = sorted(net.signed)[:5]
    await first.stop()
    first.wipe()
    if not CONTROL:
        net.cut([first], others)
    await start([first], staked, is_cut_off=not CONTROL)
    since = net.tip()
    tail = User(first, "--from-slot", since)
    await sleep(12)

    async def ask() -> tuple[bool, bool]:
        """Whether it denies an old block, and whether it gives them all."""
        _, events, error = await first.command("history", old[0], old[-1])
        code, _, refusal = await first.command("fetch", old[0], net.signed[old[0]].id)
        given = [it["slot"] for it in events if it["event"] == "block"]
        net.say("history:", [it["event"] for it in events], error, "| fetch:", code, refusal)
        waits = ["cut off" in it or "catching up" in it for it in (error, refusal)]
        denies = not waits[0] and given != old or not waits[1] and code != 0
        return denies, given == old and code == 0

    denies, _ = await ask()
    net.heal()
    wanted = {slot for slot in net.signed if slot >= since}
    await within(lambda: wanted <= set(tail.blocks), 40)
    lacking = wanted - set(tail.blocks)
    net.say("its consumer lacks", spans(lacking), "and had gaps for", spans(tail.gaps()))
    _, gives = await ask()
    return denies or not gives or bool(lacking)


main(case)
