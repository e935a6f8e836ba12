"""A chain of two members is switched off for 8 hours, and one of them loses its disk meanwhile.
Their clocks are moved, so that nothing waits that long.

Exit 1 unless the wiped one builds on the last block, and then follows and lists the whole chain.
  hours=N (the halt's length)    control=1 (it lasts 7 hours)
  late=1 (the other one leads, and the disk is lost after that)
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import Consumer, Net, Node, light, main
from rigs.overrides import run_as, shift
from rigs.readers import Reader


async def case(net: Net) -> bool:
    light(net)
    nodes = wiped, holder = net.members(2)
    key = wiped.key.write(net.folder / "key.json")
    net.flags |= dict(rotation=wiped.key.text, schedule=None)
    for node in nodes:
        run_as(node, clock=True)
    (block := net.folder / "block").write_text("bytes")

    async def lead(node: Node = wiped) -> list[dict[str, object]]:
        _, led, said = await node.command("submit", block, "--next", "--identity", key, patience=30)
        net.say(led, said)
        return led

    await net.start(nodes)
    tail, chain = Consumer(holder), [*await lead(), *await lead()]
    await until(lambda: len(tail.blocks) == 2, 30)
    for node in nodes:
        await node.stop()
        shift(node, 3600 * (7 if CONTROL else opt("hours", 8)))
    is_late = opt("late", 0)
    if not is_late:
        wiped.wipe()
    await net.start(nodes)
    if not (led := await lead(holder if is_late else wiped)):
        return True
    if is_late:
        for node in nodes:
            await node.stop()
        wiped.wipe()
        await net.start(nodes)
    slots = [it["slot"] for it in chain + led]
    head = f"{slots[-1]}:{led[0]['id']}"
    code, lines, _ = await wiped.command("history", 0, slots[-1], "--chain", head)
    listed = [it["slot"] for it in lines if it["event"] == "block"]
    follower = Reader(wiped, "follow", "--from-slot", 0)
    has_all = await within(lambda: all(follower.of(slot, "block") for slot in slots), 15)
    net.say("the chain:", slots, "history:", code, listed, "follow has all:", has_all)
    return code != 0 or listed != slots[::-1] or not has_all


main(case)
