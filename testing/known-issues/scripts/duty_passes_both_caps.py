"""docs/internals/relay.md: "No member relays more than a third of a set", and "duty takes at most
four fifths of the member's upload". The manual excepts only lists whose uploads together can't
carry a full load.

Input: four equal stakes. One lists 25Gbit and three list 200Mbit. Full load needs 6.6 Gbit/s in
all. The duty is read from the metrics.

Right: at least one of the two caps holds, since both can't. control=1: the three list 10Gbit.
"""

from rigs.basics import opt
from rigs.cluster import light, listing, main
from rigs.network import metrics


async def case(net):
    light(net)
    members = net.members(4)
    net.schedule(lambda slot: members[0].key)
    listing(
        net,
        zip(
            members,
            ["100 upload=25Gbit"]
            + ["100 upload=" + ("10Gbit" if opt("control", 0) else opt("small", "200Mbit"))] * 3,
            strict=False,
        ),
    )
    for n in members:
        n.flags["metrics"] = f"{n.host}:9102"
    await net.start(members)
    pages = [await metrics(n) for n in members]
    duties = [p["relay_duty_bytes_per_second"] for p in pages]
    shares, used = (
        [d / sum(duties) for d in duties],
        [d / p["relay_upload_bytes_per_second"] for d, p in zip(duties, pages, strict=False)],
    )
    net.say(
        "share of each set:",
        [round(s, 2) for s in shares],
        "; share of the upload:",
        [round(u, 2) for u in used],
    )
    return max(shares) > 0.34 and max(used) > 0.81


main(case)
