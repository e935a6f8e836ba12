"""The leader runs the last release, and has no other member's record. Three of eight are dead.
So it names this build's members as substitutes by signed permits, which they ignore.
subject=new has the versions the other way round, and that leader names no substitute.

Exit 1 unless every running member gets every block, once the leader can be asked for repair.
"""

from rigs.basics import opt, sleep, within
from rigs.blocks import flat
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import Consumer, light, main
from rigs.network import datagrams, tap
from rigs.overrides import run_as

OLD = release(LAST_RELEASE)
SIGNED = 1203 + 64, 1228 + 64


async def case(net):
    light(net)
    leader, *others = net.members(8)
    is_old = opt("subject", "old") == "old"
    for node in [leader] if is_old else others:
        run_as(node, OLD)
    net.schedule(lambda slot: leader.key)
    await net.start(others)
    for node in others[4:]:
        await node.stop()
    tails = [Consumer(node) for node in others[:4]]
    # Records travel by TCP and in notes. Probes and fragments still pass.
    net.rules(
        "records",
        *(
            f"ip {end} {leader.host} {what} drop"
            for end in ("saddr", "daddr")
            for what in ("meta l4proto tcp", "udp length 73-1200")
        ),
    )
    assert await leader.start()
    await sleep(2)
    wire, sizes = tap(), set()
    for slot in range(net.tip() + 1, net.tip() + 9):
        await net.at(slot)
        assert await leader.submit(flat(net.block(slot, sets=2, k=32)), 20)
        sizes |= {len(data) for source, _, data in datagrams(wire) if source == leader.host}
    net.say("the leader sent datagrams of", sorted(sizes), "bytes")
    assert sizes and bool(sizes & set(SIGNED)) == is_old
    net.heal("records")
    has_all = await within(lambda: all(net.signed.keys() <= it.blocks.keys() for it in tails), 40)
    net.say(*(it.account(net.signed) for it in tails))
    return not has_all or net.crashes


main(case)
