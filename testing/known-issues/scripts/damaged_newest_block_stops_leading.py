"""One of two members loses its disk on a quiet chain, and the other's copy of the newest block is
damaged.

Exit 1 if the wiped one gets no turn within 10 s.
  control=1 (no damage)
"""

from rigs.basics import CONTROL, until
from rigs.blocks import flat
from rigs.chains import TINY
from rigs.cluster import Consumer, Net, light, main
from rigs.turns import Turn, may_lead

WINDOW = 8


async def case(net: Net) -> bool:
    light(net)
    net.flags |= dict(window_behind=WINDOW)
    node, holder = nodes = net.members(2)
    net.schedule(lambda _: node.key)
    await net.start(nodes)
    tail, slot = Consumer(holder), net.tip()
    for block in net.block(slot, **TINY), net.block(slot + 1, **TINY):
        assert await node.submit(flat(block), 30)
    await until(lambda: slot + 1 in tail.blocks, 30)
    await net.at(slot + WINDOW + 10)
    await node.stop()
    node.wipe()
    payload = flat(net.head)[0][200:232]
    files = [it for it in (holder.data / "log").rglob("*") if it.is_file()]
    copies = [(it, at) for it in files if (at := it.read_bytes().find(payload)) > 0]
    assert copies
    for path, at in [] if CONTROL else copies:
        with path.open("r+b") as file:
            file.seek(at)
            file.write(bytes([payload[0] ^ 1]))
    await net.start([node])
    turn = await may_lead(node, node.key, 0, 10_000)
    net.say(turn)
    return not isinstance(turn, Turn)


main(case)
