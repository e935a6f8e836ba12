"""`history --out` and `fetch --out` write to a disk that fills.

Exit 1 if a file under a block's name has only a part of it. The control's disk has room.
"""

import hashlib
import subprocess

from rigs.basics import opt, sleep
from rigs.chains import give, lone
from rigs.cluster import main


async def case(net):
    node = await lone(net)
    out = net.folder / "out"
    out.mkdir()
    subprocess.run(
        [
            "mount",
            "-t",
            "tmpfs",
            "-o",
            "size=" + ("9m" if opt("control", 0) else "400k"),
            "none",
            out,
        ],
        check=True,
    )
    first = net.tip()
    for slot in range(first, first + 4):
        await give(net, net.block(slot, sets=10), node)
    await sleep(1)
    code, lines, err = await node.command("history", first, slot, "--out", out)
    net.say("history exits", code, err)
    code, _, err = await node.command("fetch", slot, net.head.id, "--out", out / f"{slot}.block")
    net.say("fetch exits", code, err)
    partial = {
        p.name: p.stat().st_size
        for p in out.glob("*.block")
        if hashlib.sha256(p.read_bytes()).hexdigest() != net.signed[int(p.stem)].sha
    }
    net.say("partial files:", partial)
    return partial


main(case)
