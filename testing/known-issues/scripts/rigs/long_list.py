"""A `keelway follow` with so many blocks to list that its next request is long."""

from rigs.basics import FIRST, until, within
from rigs.blocks import Key, Version
from rigs.cluster import Node, write_leaders
from rigs.readers import Program
from rigs.remote import open_ports


class LongList:
    """Lone nodes with the API on TCP, and a follower that gets `blocks` blocks from them."""

    def __init__(self, net, nodes, blocks):
        self.net, self.blocks, self.key, self.head = net, blocks, Key("leader"), None
        leaders = dict.fromkeys(range(FIRST + blocks + 1000), self.key)
        write_leaders(net.folder / "schedule.json", leaders)
        self.nodes = [Node(net, f"node{n}", tip="host", log_limit="512MiB") for n in range(nodes)]
        open_ports(net, self.nodes)

    async def start_nodes(self):
        for node in self.nodes:
            await node.start()
            await node.set_tip(FIRST)
            await until(node.ready, 30)

    async def follow(self, flags):
        """Starts the follower, and returns it once it has printed all the blocks."""
        words = ["follow", "--json", "--from-slot", FIRST, *flags]
        self.follower = follower = Program(self.net, "follow", self.net.binary, *words)
        for done in range(0, self.blocks, 100):
            await self.lead(self.nodes, min(100, self.blocks - done))
        assert await within(lambda: len(follower.blocks()) == self.blocks, 60), follower.errors()
        return follower

    async def lead(self, nodes, count=1):
        """Gives these nodes the chain's next blocks."""
        first, fragments = self.head.slot + 1 if self.head else FIRST, []
        for slot in range(first, first + count):
            self.head = Version(self.key, slot, self.head, sets=1, k=1)
            fragments += self.head.fragments()
        for node in nodes:
            await node.set_tip(self.head.slot)
            assert await node.submit(fragments, 20)

    def has_head(self):
        return any(it.get("id") == self.head.id.hex() for it in self.follower.lines[-400:])
