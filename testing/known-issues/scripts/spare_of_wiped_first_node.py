"""The first of four members has a spare. Both are cut off from the other three, which go on
making blocks. The first node then loses its disk and restarts.
Exit 1 if the spare, still cut off, answers `not_found` for blocks that the three hold, by fetch
or by History. In the control the first node restarts with its disk.
"""

from rigs.basics import CONTROL, sleep
from rigs.cluster import User, main
from rigs.joining import Epochs, cluster, member


async def case(net):
    first, *others = nodes = cluster(net, 4)
    spare = member(net, "spare", first, primary=first.key.text)
    first.flags["spares"] = spare.key.text
    stakes = {n.key: 10 for n in nodes}
    Epochs(net, 1000, lambda _: stakes, lambda slot: others[slot // 2 % 3].key)
    await net.start(net.nodes)
    witness = User(others[0], "--from-slot", net.tip())
    net.lead(others)
    await sleep(3)
    net.cut([first, spare], others)
    slot = net.tip() + 3
    await sleep(5)
    assert slot in witness.blocks
    await first.stop()
    if not CONTROL:
        first.wipe()
    assert await first.start()
    await sleep(12)
    denies = False
    for node in (first, spare):
        code, _, refusal = await node.command("fetch", slot, net.signed[slot].id, patience=25)
        _, events, error = await node.command("history", slot, slot + 3, patience=25)
        reasons = [it.get("reason", it["event"]) for it in events]
        net.say(
            node,
            "ready:",
            await node.ready(),
            "| fetch:",
            code,
            refusal,
            "| history:",
            reasons,
            error,
        )
        denies |= "was found" in refusal or "not_found" in reasons
    return denies


main(case)
