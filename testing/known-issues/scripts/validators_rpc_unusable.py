"""The RPC of a validator without `--full-rpc-api` gives the node nothing, though it has the
slot, the epoch's bounds and the leaders.

version=1 also sets `--chain-version`. control=1: the RPC has the full API.
"""

import json

from rigs.basics import CHAIN, CONTROL, opt, within
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.commands import report
from rigs.epochs import BY_RPC, SMALL, AgaveRpc, Chain, follows


async def case(net):
    chain = Chain(net, [Key(f"leader{i}") for i in range(12)], slot_s=0.2)
    rpc = await AgaveRpc(chain).start()
    rpc.has_full_api = bool(CONTROL)
    node = Node(
        net,
        "lone",
        rpc=rpc.url,
        slot_ms=200,
        **BY_RPC | dict(chain_version=CHAIN if opt("version", 1) else None),
        **SMALL,
    )
    await node.start()
    has_tip = await within(lambda: follows(node, chain), 10)
    told = (node.folder / "log").read_text() + json.dumps(await report(node))
    net.say("has a tip:", has_tip, "log:", (node.folder / "log").read_text()[-300:])
    return not has_tip and "full-rpc-api" not in told


main(case)
