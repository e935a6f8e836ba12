"""One member of four is down, so a search for a block that nobody has is slow. A local validator
needs 40 old ancestors, which a peer holds.
Each of them waits for one of those searches to end, so they take minutes and not a fraction of a
second.
how=reader: three remote readers follow; each has listed four blocks whose parents no peer keeps
any more.
how=liars: nobody else is connected, but three leaders of twenty have each made a parent up.

Options: how=reader|liars liars=3 patience=60
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import main
from rigs.readers import Program
from rigs.remote import channel, load_api, open_ports

pb, stubs = load_api()


async def case(net):
    leaders(net, 20)
    how, control = opt("how", "reader"), CONTROL
    node, keeper, other, dead = net.members(4)
    node.flags |= dict(window_behind=30)
    open_ports(net, [node])
    await net.start([keeper, other, dead])
    first, chain = net.tip() - 100, []
    for slot in range(first, first + 40):
        chain.append(Version(net.leader[slot], slot, chain[-1] if chain else None))
        assert await keeper.submit(chain[-1].fragments())
    await net.start([node])
    net.cut([dead], [node, keeper, other])
    await dead.stop()
    slot = net.tip()
    chain.append(Version(net.leader[slot], slot, chain[-1]))
    assert await keeper.submit(chain[-1].fragments())

    def lost(slot):
        return Version(net.leader[slot], slot, None)

    async def read(listed):
        async with channel(node, "read") as way:
            async for _ in stubs.KeelwayStub(way).Follow(
                pb.FollowRequest(from_slot=first + 41, blocks=listed)
            ):
                pass

    if how == "liars":
        for n in range(1, 1 + opt("liars", 3)):
            assert await keeper.submit(
                Version(
                    net.leader[slot + n], slot + n, chain[-1] if control else lost(first + 40 + n)
                ).fragments()
            )
    else:
        orphans = [
            Version(net.leader[s], s, lost(s - 10))
            for s in range(first + 55, first + 59)
            if not control
        ]
        _readers = [
            asyncio.ensure_future(
                read(
                    [
                        pb.Block(
                            slot=v.slot, id=v.id, parent_slot=v.parent_slot, parent_id=v.parent_id
                        )
                        for v in orphans
                    ]
                )
            )
            for _ in range(opt("readers", 3))
        ]
    await sleep(3)
    began = now()
    validator = Program(
        net, "follow", net.binary, "follow", "--json", "--from-slot", first, "--data-dir", node.data
    )

    def lacking():
        return {v.name for v in chain} - validator.blocks()

    await within(lambda: not lacking(), opt("patience", 60))
    missing = {e["slot"] for e in validator.lines if e["event"] == "missing"} & {
        v.slot for v in chain
    }
    net.say(
        f"after {now() - began:.1f} s the validator lacks {len(lacking())} of 40 ancestors, "
        f"and was told that {len(missing)} of them are missing"
    )
    return lacking()


main(case)
