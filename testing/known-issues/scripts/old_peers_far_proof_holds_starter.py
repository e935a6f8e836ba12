"""A cluster is mixed with the last release. A block names its parent from over 65,535 slots above,
and the slot that it states holds another block. The old node takes that for a `parent_root`.

Exit 1 if a new member that restarts is not ready within 20 s. control=1 has no old node.
"""

from rigs.basics import CONTROL, until, within
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import Consumer, Net, light, main, write_leaders
from rigs.overrides import run_as, shift

OLD = release(LAST_RELEASE)


async def case(net: Net) -> bool:
    light(net)
    nodes = _, old, starter = net.members(3)
    key = starter.key.write(net.folder / "key.json")
    net.flags["memory_limit"] = "512MiB"
    leaders = dict.fromkeys(range(70_000), starter.key)
    net.flags |= dict(schedule=write_leaders(net.folder / "long.json", leaders), window_ahead=100)
    for node in nodes:
        is_old = node is old and not CONTROL
        run_as(node, OLD if is_old else None, clock=True)
    (block := net.folder / "block").write_text("bytes")

    async def lead(*flags: object) -> dict:
        _, [led], _ = await starter.command("submit", block, "--identity", key, *flags)
        return led

    await net.start(nodes)
    tail, parent, stated = Consumer(old), await lead("--next"), await lead("--next")
    await until(lambda: stated["slot"] in tail.blocks, 30)
    for node in nodes:
        await node.stop()
        shift(node, 65535 * 0.4)
    await net.start(nodes)
    slot = stated["slot"] + 65535
    await lead("--slot", slot, "--parent", f"{parent['slot']}:{parent['id']}")
    told = "block" if CONTROL else "conflict"
    await until(lambda: any((e["event"], e.get("slot")) == (told, slot) for e in tail.events), 30)
    await starter.stop()
    await starter.start()
    return not await within(starter.ready, 20)


main(case)
