"""An entrypoint loses its stake, and its host gives it no epoch after those in which one key had
all stake. A second member then joins. The first is wiped, and restarts with both as entrypoints
and with the right stakes. For the first seconds it can't reach the second member.

Exit 1 if it says ready without the window. control=1: the entrypoint's host goes on.
cut=0 leaves the cut out.
"""

from rigs.basics import CONTROL, FIRST, now, opt, until, within
from rigs.cluster import Consumer, main
from rigs.commands import report, why_not_ready
from rigs.joining import Epochs, cluster, member


class Hosts(Epochs):
    """Epoch 6 lasts."""

    def first(self, epoch):
        return FIRST + 12 * epoch + 500 * (epoch > 6)

    def of(self, slot):
        return min(6, (slot - FIRST) // 12)

    async def give(self, node):
        if CONTROL or node.name != "n0" or self.of(self.net.tip()) < 5:
            await super().give(node)


async def case(net):
    retired, node = cluster(net, 2)
    second = member(net, "second", node, window_behind=100)

    def staked(e):
        return [retired, node] if e < 1 else [node] if e < 6 else [node, second]

    net.flags |= dict(window_behind=8)
    epochs = Hosts(net, 12, lambda e: {n.key: 10 for n in staked(e)})
    await net.start([retired, node])
    await net.at(epochs.first(5) + 2)
    await net.start([second])
    await net.at(epochs.first(6))
    leading, user = net.lead([node, second], sets=1, k=4), Consumer(second)
    await until(lambda: len(user.blocks) >= 16, 40)
    leading.cancel()
    await node.stop()
    node.wipe()
    node.flags["window_behind"] = 100
    block = net.signed[max(user.blocks)]
    if opt("cut", 1):
        net.cut([node], [second])
    await node.start(entrypoint=[f"{it.host}:8002" for it in (retired, second)])
    if not await within(node.ready, 5):
        net.say(await why_not_ready(node))
        net.heal()
        await until(node.ready, 40)
    blocks = (await report(node))["blocks"]
    net.say(f"ready after {now() - node.started:.1f} s with {blocks} blocks")
    code, lines, error = await node.command("history", block.slot - 2, block.slot, patience=15)
    net.say("history:", code, [(it.get("event"), it.get("slot")) for it in lines], error)
    return blocks < 10


main(case)
