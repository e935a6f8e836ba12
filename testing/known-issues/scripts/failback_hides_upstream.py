"""An observer finds its upstreams by `--entrypoint` while a spare acts for a member. Then the
member takes its key back, and the spare its own.
Later only that member logs one version of a slot. The observer lists it as an upstream with no
trouble, so History must give that version.
With `control=1` the observer starts after the keys are back.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Block
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main


async def case(net):
    leaders(net, 3)
    a, b, primary = members = net.members(3)
    net.flags = dict(log_limit="256MiB", owners=1, observers=4)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    o = Node(
        net, "observer", peers=None, identity=None, observers=None, entrypoint=f"{a.host}:8002"
    )

    async def upstreams():
        return {
            u["address"][:-5]: u.get("trouble") or ""
            for u in (await o.command("status"))[1][0]["upstreams"]
        }

    async def has(n):
        return (await upstreams()).get(n.host) == ""

    async def roles(*wanted):
        return (
            (await primary.role(), await spare.role()) == wanted
            and await primary.ready()
            and await spare.ready()
        )

    await net.start(members)
    await net.start([spare])
    assert await spare.set_identity(primary.key)
    await until(lambda: roles("spare", "member"), 20)
    await sleep(2)
    if not CONTROL:
        await net.start([o])
        assert await within(lambda: has(spare), 30), await upstreams()
    assert await primary.set_identity(primary.key) and await spare.set_identity(spare.key)
    await until(lambda: roles("member", "spare"), 20)
    await sleep(2)
    if CONTROL:
        await net.start([o])
    assert await within(lambda: has(primary), 70), await upstreams()
    readers, slot = {n: Consumer(n) for n in (a, primary, o)}, net.tip()

    async def give(block, to, count=None):
        net.send([f for one in block.sets[:count] for f in one.fragments], to)
        await sleep(0.3)
        return block

    parent = await give(net.block(slot), members)
    net.cut([primary], [a, b, spare, o])
    rare = await give(Block(net.leader[slot + 1], slot + 1, parent), [primary])
    await give(net.block(slot + 1), [a, b, spare, o])
    net.heal()
    for s in range(slot + 2, slot + 20):
        await net.at(s)
        await give(net.block(s), members)
    assert [readers[n].blocks[slot + 1]["id"] == rare.id for n in (a, primary, o)] == [
        False,
        True,
        False,
    ] and await within(lambda: has(primary), 40)
    has_it = {}
    for n in a, o:
        code, lines, error = await n.command("history", slot, slot + 3)
        has_it[n] = any(e.get("id") == rare.id for e in lines)
        net.say(f"{n}: exit {code},", [(e["event"], e.get("slot")) for e in lines], error[-100:])
    net.say("upstreams and their trouble:", await upstreams())
    assert has_it[a]
    return not has_it[o]


main(case)
