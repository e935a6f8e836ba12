"""Three members, and observers that find their upstreams and give places back, as
docs/observers.md advises. So each is an upstream of the other.
Some blocks of a chain reach nobody. A member's History names those gaps at once; an observer's
must not take over 1 s longer for each.
With `control=1` the observers feed nobody.

Options: holes=20 observers=2
"""

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.cluster import Consumer, Node, main


async def case(net):
    holes, members = opt("holes", 20), net.members(3)
    net.schedule(lambda slot: members[slot % 3].key)
    net.flags = dict(log_limit="256MiB", owners=1, observers=16)
    watchers = [
        Node(
            net,
            f"o{i}",
            peers=None,
            identity=None,
            entrypoint=f"{members[0].host}:8002",
            observers=None if CONTROL else 16,
        )
        for i in range(opt("observers", 2))
    ]
    o = watchers[0]
    await net.start(members)
    await net.start(watchers)
    reader, first = Consumer(o), net.tip() - 3 * holes - 10
    last = first + 3 * holes

    async def upstreams(n):
        return [u["address"] for u in (await n.command("status"))[1][0]["upstreams"]]

    async def is_settled():
        return all(
            [len(await upstreams(n)) == 3 + (len(watchers) - 1) * (not CONTROL) for n in watchers]
        )

    assert await within(is_settled, 40), [await upstreams(n) for n in watchers]
    lacking = set(range(first + 1, last, 3))
    for slot in range(first, last + 8):
        net.send(net.block(slot, sets=1, k=4).sets[0].fragments, members * (slot not in lacking))
        await sleep(0.02)
    assert await within(lambda: set(reader.blocks) == set(net.signed) - lacking, 20), (
        reader.account(net.signed)
    )
    took, is_right = {}, {}
    for n in members[0], o:
        began = now()
        code, lines, error = await n.command("history", first, last, patience=opt("patience", 60))
        took[n] = now() - began
        gaps = {
            s
            for e in lines
            if e["event"] == "gap"
            for s in range(e["first_slot"], e["last_slot"] + 1)
        }
        is_right[n] = code is not None and gaps == lacking and len(lines) == 3 * holes + 1
        net.say(
            f"{n}: {took[n]:.1f} s, exit {code}, {sum(e['event'] == 'block' for e in lines)} "
            f"of {2 * holes + 1} blocks, {len(gaps)} of {holes} gaps",
            error[-100:],
        )
    assert is_right[members[0]]
    return not is_right[o] or took[o] > took[members[0]] + holes


main(case)
