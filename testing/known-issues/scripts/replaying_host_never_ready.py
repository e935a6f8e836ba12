"""A validator learns each epoch's leaders from the blocks that it replays, and calls SetTip
whenever its slot changes. Its node is down until the stored epochs have run out, and restarts.
Exit 1 if the node never serves it again: it waits for an epoch that the host can name only
after it has blocks.
control=1: the outage ends before the stored epochs do. retip=1: the host repeats its tip once
at each start.
"""

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.cluster import User, main
from rigs.commands import why_not_ready
from rigs.joining import Epochs, cluster


async def case(net):
    *others, node = nodes = cluster(net, 4)
    net.flags |= dict(tip="host", window_behind=opt("window", 20))
    user, told = None, {}

    class Replaying(Epochs):
        async def give(self, to):
            if to is not node or not user:
                return await super().give(to)
            slot = first
            for it in sorted(net.signed):
                if it not in user.blocks:
                    break
                slot = it
            for epoch in range(self.of(slot) - 1, self.of(slot) + 2):
                if not told.get(name := (node.started, epoch)):
                    told[name] = await node.call("SetEpoch", self.message(epoch))
            if not told.get(name := (opt("retip", 0) and node.started, "tip", slot)):
                told[name] = await node.set_tip(slot)

    epochs = Replaying(
        net,
        opt("epoch", 30),
        lambda _: {n.key: 10 for n in nodes},
        lambda s: others[s // 2 % 3].key,
    )
    await net.start(nodes)
    first = net.tip()
    user = User(node, "--from-slot", first)
    leading = net.lead(others, sets=1, k=4)
    await until(lambda: len(user.blocks) >= 3, 10)
    # The host's last SetTip has its answer before the node stops.
    leading.cancel()
    await sleep(1.5)
    await node.stop()
    net.lead(others, sets=1, k=4)
    end = epochs.first(epochs.of(max(user.blocks)) + 2)
    await net.at(end - 20 if CONTROL else end + opt("past", 10))
    await node.start()
    slot = max(net.signed)
    has_it = await within(lambda: slot in user.blocks, opt("wait", 70))
    net.say("ready:", await node.ready(), await why_not_ready(node), "|", user.account(net.signed))
    return not has_it


main(case)
