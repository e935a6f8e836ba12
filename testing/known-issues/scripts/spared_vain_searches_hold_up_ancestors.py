"""As vain_searches_hold_up_ancestors.py how=liars, but the validator stays connected, and needs a
further 20 old ancestors every `every` seconds.

Exit 1 if any lot takes over 10 s. In the control no parent is made up.
Options: liars=3 lots=4 every=35 ports=1 memory=LIMIT
"""

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import main
from rigs.readers import Program
from rigs.remote import open_ports


async def case(net):
    leaders(net, 20)
    net.flags = dict(owners=1, log_limit="256MiB")
    node, keeper, other, dead = net.members(4)
    node.flags |= dict(window_behind=30, memory_limit=opt("memory", "") or None)
    keeper.flags |= dict(window_behind=400)
    if opt("ports", 1):
        open_ports(net, [node])
    await net.start([keeper, other, dead])
    first, lots = net.tip() - 300, []
    base = Version(net.leader[first - 1], first - 1, None, k=4)
    for lot in range(opt("lots", 4)):
        lots.append(chain := [])
        for slot in range(first + 20 * lot, first + 20 * lot + 20):
            chain.append(Version(net.leader[slot], slot, chain[-1] if chain else base, k=4))
            assert await keeper.submit(chain[-1].fragments())
    await net.start([node])
    net.cut([dead], [node, keeper, other])
    await dead.stop()
    slot, liars = net.tip() - 10, set()
    for n in range(1, 1 + opt("liars", 3)):
        parent = base if CONTROL else Version(net.leader[first + 200 + n], first + 200 + n, None)
        assert await keeper.submit(Version(net.leader[slot + n], slot + n, parent).fragments())
        liars.add(net.leader[slot + n])
    validator = Program(
        net, "follow", net.binary, "follow", "--json", "--from-slot", first, "--data-dir", node.data
    )
    await sleep(3)
    took = []
    for chain in lots:
        while net.leader[slot := net.tip()] in liars:
            await sleep(0.2)
        assert await keeper.submit(Version(net.leader[slot], slot, chain[-1]).fragments())
        began = now()
        await within(lambda: {v.name for v in chain} <= validator.blocks(), 100)
        took.append(now() - began)
        missing = {e["slot"] for e in validator.lines if e["event"] == "missing"} & {
            v.slot for v in chain
        }
        net.say(
            f"20 ancestors took {took[-1]:.1f} s; "
            f"lacking {len({v.name for v in chain} - validator.blocks())}; "
            f"{len(missing)} were called missing"
        )
        if took[-1] > 10 or chain is lots[-1]:
            break
        await sleep(opt("every", 35))
    return max(took) > 10


main(case)
