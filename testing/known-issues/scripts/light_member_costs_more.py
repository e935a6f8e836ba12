"""Two clusters of light members share the same cores. One runs this build, and one 0.6.0.

Exit 1 if this build's median member takes 15% more CPU or memory. The control runs 0.6.0 in both.
For the CPU to count, KEELWAY_0_6 must name a build that is optimized like this one.
"""

import asyncio
import json

from rigs.basics import opt
from rigs.builds import release
from rigs.cluster import Net, main
from rigs.commands import run_command

OLD = release("0.6.0")
MOST_GROWTH = 1.15


async def median_member(net: Net, program: str) -> dict[str, float]:
    flags = f"--nodes {opt('nodes', 12)} --seconds 20 --start-in 6 --json".split()
    code, out, err = await run_command(
        net.binary, "testnet", *flags, "--dir", net.folder, "--program", program, patience=120
    )
    assert code == 0, out + err
    cluster = json.loads(out)["cluster"]
    return {name: cluster[name]["median"] for name in ("cores", "rss_mib")}


async def case(net: Net) -> bool:
    program = OLD if opt("control", 0) else net.binary
    old, new = await asyncio.gather(median_member(net, OLD), median_member(net, program))
    print(f"{new}, against {old} on 0.6.0")
    return any(new[name] > MOST_GROWTH * old[name] for name in old)


main(case)
