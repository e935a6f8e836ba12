"""Two RPCs share a host and port, and differ in their paths. The first misnames one leader. The
operator names the sound one first, as docs/epochs.md says, and restarts the node.

Exit 1 if a block is lost, or a wrong one is delivered. control=1: their ports differ.
"""

import signal

from rigs.basics import CONTROL, until
from rigs.cluster import Node, light, main
from rigs.commands import said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader


class Gateway(AgaveRpc):
    def answer(self, method, params):
        is_wrong = "/wrong" in self.head.splitlines()[0]
        self.leaders = self.chain.misnamed if is_wrong else self.list_leaders
        self.delay = {"getLeaderSchedule": 0 if is_wrong else 0.5}
        return super().answer(method, params)


async def case(net):
    chain = LateLeader(net, 5060)
    light(net)
    one, other = await Gateway(chain).start(), await Gateway(chain).start()
    urls = [one.url + "/wrong", (other if CONTROL else one).url + "/sound"]
    node = Node(net, "node", rpc=urls, slot_ms=400, **BY_RPC)
    await net.start([node])
    chain.feed([node])
    await until(lambda: said(node, "slot 5000, it names other leaders"), 15)
    await node.stop(signal.SIGTERM)
    urls.reverse()
    await net.start([node])
    return await chain.misleads(node)


main(case)
