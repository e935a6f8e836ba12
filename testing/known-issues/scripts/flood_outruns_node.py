"""A lone node on eight cores gets the peak flood for 3 s. With case=memory it has a limit of
256 MiB, and with case=rights it may not load the kernel's filter, and the flood names the tip.

Exit 1 if it loses a block, and 2 if the senders fell behind. control=1 sends no flood.
"""

import json

from rigs.basics import CONTROL, opt
from rigs.cluster import Net, main
from rigs.commands import run_command

PEAK = "--nodes 1 --load peak --veth --seconds 3 --settle 1 --node-arg=--log-limit=2GiB --json"
CASES = {"memory": "--node-arg=--memory-limit=256MiB", "rights": "--rights buffers --aim-at-tip"}


async def case(net: Net) -> bool:
    flags = f"{PEAK} {CASES[opt('case', 'memory')]} {'' if CONTROL else '--attack peak-flood'}"
    _, out, err = await run_command(
        net.binary, "testnet", *flags.split(), "--dir", net.folder, patience=60
    )
    assert out, err
    report = json.loads(out)
    print(f"{report['blocks_complete']} of {report['blocks_expected']} blocks")
    assert not report["void"], "the senders fell behind, so this run shows nothing"
    return report["blocks_complete"] < report["blocks_expected"]


main(case)
