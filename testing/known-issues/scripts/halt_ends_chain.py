"""A chain of one's own is switched off for 8 hours, which is over 65,535 slots. Its node's clock is
moved, so that nothing waits that long.

Exit 1 unless `submit --next` then builds on the last block. With control=1 the halt lasts 7 hours.
"""

from rigs.basics import CONTROL
from rigs.cluster import Node, light, main
from rigs.overrides import run_as, shift


async def case(net):
    light(net)
    node = Node(net, "member")
    key = node.key.write(node.folder / "key.json")
    net.flags |= dict(rotation=node.key.text, schedule=None)
    run_as(node, clock=True)
    (block := net.folder / "block").write_text("bytes")

    async def lead():
        await net.start([node])
        _, led, said = await node.command("submit", block, "--next", "--identity", key, patience=30)
        net.say(led, said)
        return led[0] if led else None

    assert (last := await lead())
    await node.stop()
    shift(node, 3600 * (7 if CONTROL else 8))
    if not (led := await lead()):
        return True
    _, [fetched], _ = await node.command("fetch", led["slot"], led["id"])
    return fetched["parent_id"] != last["id"]


main(case)
