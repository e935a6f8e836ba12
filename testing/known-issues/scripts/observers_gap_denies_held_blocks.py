"""An observer's upstream joined late, so only other members keep the first blocks. The next block's
leader died before it sent any of it, and a later block names that one as its parent.

Exit 1 if the observer's History names the first blocks in a gap with no unreachable peer, which
says that no node has them. In the control the range ends below the lost parent.

Options: on=observer|spare
"""

from rigs.basics import CONTROL, opt, sleep, spans, until
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, Node, light, main


async def case(net):
    light(net)
    net.flags["window_behind"] = 8
    leaders(net)
    late, *holders = net.members(4)
    if opt("on", "observer") == "spare":
        node = Node(net, "spare", primary=late.key.text)
        late.flags["spares"] = node.key.text
    else:
        upstream = f"{late.key.text}@{late.host}:8002"
        node = Node(net, "observer", peers=None, identity=None, upstream=upstream)
        late.flags["observers"] = 4
    await net.start(holders)
    tail, first = Consumer(holders[0]), net.tip() + 1
    held = {first, first + 1, first + 2}
    for slot in sorted(held):
        await net.at(slot)
        send(net, net.block(slot, **TINY), holders)
    await until(lambda: held <= set(tail.blocks), 10)
    lost = net.block(first + 3, **TINY)
    await net.at(first + 14)
    await net.start([late])
    await net.start([node])
    own, child = Consumer(node), net.tip() + 1
    await net.at(child)
    send(net, net.block(child, **TINY), [late, *holders])
    await until(lambda: child in own.blocks, 10)
    await sleep(1)
    last = lost.slot - 1 if CONTROL else child
    _, lines, errors = await node.command("history", first, last)
    assert lines, errors
    denied = set()
    for it in lines:
        net.say({key: value for key, value in it.items() if "id" not in key and key != "sha256"})
        if it["event"] == "gap" and not it.get("unreachable_peers"):
            denied |= held & set(range(it["first_slot"], it["last_slot"] + 1))
    code, fetched, _ = await node.command("fetch", first, net.signed[first].id)
    assert code == 0 and fetched[0]["sha256"] == net.signed[first].sha
    net.say("the same node fetches the first block by its id; History denied", spans(denied))
    return denied


main(case)
