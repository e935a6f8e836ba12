"""After a chain restart the node refuses its old `log/`. The operator deletes that folder, and the
node starts on the new chain. `keelway slot` must not report the old chain's block as this
node's. Control: `keelway log reset`, as the refusal advises.
"""

import shutil
import signal

from rigs.basics import CHAIN, opt, sleep
from rigs.chains import give, lone
from rigs.cluster import main
from rigs.commands import cli


async def case(net):
    node = await lone(net, window_behind=5)
    x = net.tip() + 1
    for slot in range(x, x + 15):
        await net.at(slot)
        await give(net, net.block(slot), node)
    await node.stop(signal.SIGTERM)
    if opt("control", 0):
        assert (await cli(net, "log", "reset", "--data-dir", node.data))[0] == 0
    else:
        shutil.rmtree(node.data / "log")
    await node.start(chain_version=CHAIN + 1)
    await sleep(1)
    code, said, error = await cli(net, "slot", x, "--data-dir", node.data)
    net.say(f"`slot` exits {code}: {said[:200]!r} {error}")
    return net.signed[x].id in said


main(case)
