"""At a start, one read of `slots/` fails with EIO (strace). Later the node delivers a block, and
trims it. `keelway slot` must still tell its fate, or else `status` must say that no summaries
are kept. Control: no read error.
"""

import signal

from rigs.basics import opt, sleep
from rigs.chains import give, lone
from rigs.cluster import User, main
from rigs.commands import cli
from rigs.overrides import Own


async def case(net):
    node = await lone(net, window_behind=5, log_limit="4MiB")
    for slot in range(net.tip() + 1, net.tip() + 14):
        await net.at(slot)
        await give(net, net.block(slot), node)
    await node.stop(signal.SIGTERM)
    paths = " ".join(f"-P {p}" for p in (node.data / "slots").glob("*.segment"))
    wrapper = net.folder / "wrapper"
    wrapper.write_text(
        f"#!/bin/sh\nexec strace -f -qq -o {net.folder}/trace {paths} -e trace=pread64,read "
        f'-e inject=pread64,read:error=EIO:when=1 {net.binary} "$@"\n'
    )
    wrapper.chmod(0o755)
    if not opt("control", 0):
        node.net = Own(net, str(wrapper))
    await net.start([node])
    node.net = net
    user = User(node, "--live")
    x = net.tip() + 3
    for slot in range(x, x + 30):
        await net.at(slot)
        await give(net, net.block(slot, sets=12), node)
    assert x in user.blocks
    await sleep(1)
    code, said, _ = await cli(net, "slot", x, "--data-dir", node.data)
    status = (await cli(net, "status", "--data-dir", node.data))[1]
    net.say(
        f"`slot` exits {code}: {said[:300]!r}; status names summaries: {'summar' in status}; log:",
        [line[28:] for line in (node.folder / "log").read_text().splitlines() if "summar" in line],
    )
    return "completed" not in said and "summar" not in status


main(case)
