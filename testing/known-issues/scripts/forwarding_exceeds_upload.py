"""All that a node sends fits in its upload.

Input: four members, each listed with upload=32Mbit. One has two `forward-to` addresses, whose
fragments nearly fill that, and its duty takes a third.

Right: over the run, it sends no more than its upload. control=1: it forwards to one address.
With addresses=5, even the data without its parity is more than the upload.
"""

from asyncio import gather

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import light, listing, main
from rigs.network import run_ip
from rigs.tap import capture


async def case(net):
    light(net)
    rate = opt("mbit", 32)
    leader, member, *_ = members = net.members(4)
    listing(net, [(n, f"100 upload={rate}Mbit") for n in members])
    net.schedule(lambda slot: leader.key)
    # What goes to a loopback address takes no upload.
    run_ip("address add 10.81.2.1/32 dev lo")
    member.flags["forward_to"] = [
        f"10.81.2.1:{8002 + n}" for n in range(1 if CONTROL else opt("addresses", 2))
    ]
    first = net.tip()
    blocks = [net.block(first + n, sets=8, k=32) for n in range(20)]
    await net.start(members)
    seen = capture(member.host)
    for block in blocks:
        for one in block.sets:
            await gather(leader.submit(one.fragments), sleep(0.04))

    assert len(seen) > 100, len(seen)
    mbit = 8 * sum(size for *_, size in seen) / (seen[-1][0] - seen[0][0]) / 1e6
    net.say(f"the member sent {mbit:.1f} Mbit/s, with an upload of {rate}")
    return mbit > rate


main(case)
