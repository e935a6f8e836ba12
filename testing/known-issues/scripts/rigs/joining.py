"""Members without a peer list, each with a host that calls `SetEpoch`."""

import asyncio

from rigs.api import epoch_request
from rigs.basics import FIRST, sleep
from rigs.cluster import Node


class Epochs:
    """Epoch 0 begins at slot FIRST. `stakes_of(epoch)` maps keys to stakes, and those keys lead
    in turns of `turn` slots, unless `leader_of(slot)` is given."""

    def __init__(self, net, length, stakes_of, leader_of=None, turn=2):
        self.net, self.length, self.stakes_of, self.given = net, length, stakes_of, {}

        def in_turn(slot):
            keys = list(stakes_of(self.of(slot)))
            return keys[slot // turn % len(keys)]

        net.schedule(leader_of or in_turn)
        net.flags |= dict(schedule=None, log_limit="128MiB", owners=1)
        self.task = asyncio.ensure_future(self.host())

    def of(self, slot):
        return (slot - FIRST) // self.length

    def first(self, epoch):
        return FIRST + epoch * self.length

    def message(self, epoch):
        stakes, slots = dict(self.stakes_of(epoch)), range(self.first(epoch), self.first(epoch + 1))
        for slot in slots:
            stakes.setdefault(self.net.leader[slot], 0)
        return epoch_request(slots[0], stakes, [self.net.leader[slot] for slot in slots])

    async def give(self, node):
        """As the manual tells a host: the current epoch and the next, at each start and at each
        turn."""
        if (self.net.flags | node.flags).get("tip") == "host":
            await node.set_tip(self.net.tip())
        present = self.of(self.net.tip())
        for epoch in (present, present + 1):
            name = (node.name, node.started, epoch)
            if not self.given.get(name):
                self.given[name] = await node.call("SetEpoch", self.message(epoch)) not in (
                    None,
                    False,
                )

    async def host(self):
        calls = {}
        while True:
            for node in self.net.nodes:
                if node.up and (node not in calls or calls[node].done()):
                    calls[node] = asyncio.ensure_future(self.give(node))
            await sleep(0.2)


def member(net, name, entry=None, key=None, **flags):
    """A node whose entrypoint is `entry`, or itself."""
    node = Node(net, name, key, **flags)
    node.flags |= dict(
        identity=node.key.write(node.folder / "key.json"), entrypoint=f"{(entry or node).host}:8002"
    )
    return node


def cluster(net, count):
    first = member(net, "n0")
    return [first] + [member(net, f"n{i}", first) for i in range(1, count)]
