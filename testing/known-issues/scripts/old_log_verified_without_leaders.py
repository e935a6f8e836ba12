"""`log verify` on `old-1/` must check signatures by the stored epochs, as it did before the reset.

control=1: the node has schedule files in place of an RPC.
"""

import signal

from rigs.basics import CONTROL, sleep, until
from rigs.blocks import flat
from rigs.cluster import light, main
from rigs.commands import Box, cli
from rigs.rpc import MockRpc


async def case(net):
    light(net)
    node = Box(net, "node", peers=None, identity=None)
    net.schedule(lambda slot: node.key)
    if not CONTROL:
        node.config |= dict(rpc=MockRpc(net).url, schedule=None, genesis_unix_ms=None)
    await net.start([node])
    block = net.block(net.tip())
    await until(lambda: node.submit(flat(block)), 10)
    await sleep(1)
    await node.stop(signal.SIGTERM)
    config = ("--config", node.toml)
    before = await cli(net, "log", "verify", *config)
    assert "good on 3 sets" in before[1], before
    assert (await cli(net, "log", "reset", *config))[0] == 0
    after = await cli(net, "log", "verify", *config, "--data-dir", node.data / "old-1")
    net.say(after)
    return "good on 3 sets" not in after[1]


main(case)
