"""A member is cut off for over a window, and its spare gets another version of a block. After the
cut the spare reports the conflict.
Exit 1 if a member has not reported it 60 s later. control=1: the cut ends inside the window.
unbroken=0, a second control: the member lacks some skipped slots. earlier=N: N other conflicts
come first.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Block
from rigs.chains import send
from rigs.cluster import Node, User, main


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB", window_behind=20)
    *others, primary = members = net.members(4)
    net.schedule(lambda slot: others[slot // 2 % 3].key)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    await net.start(others if opt("unbroken", 1) else net.nodes)
    net.lead(others, sets=3, k=4)
    if opt("unbroken", 1):
        await sleep(9)
        await net.start([primary, spare])
    users = {n: User(n, "--from-slot", net.tip()) for n in net.nodes}
    await sleep(2)
    for _ in range(opt("earlier", 0)):
        await sleep(0.4)
        old = net.signed[sorted(net.signed)[-2]]
        send(net, Block(net.leader[old.slot], old.slot, old.parent, sets=1, k=4), others[:1])
    await sleep(1)
    net.cut([primary], others + [spare])
    await sleep(1)
    slot = max(net.signed)
    send(net, Block(net.leader[slot], slot, net.signed[slot].parent, sets=1, k=8), [spare])
    await sleep(3 if CONTROL else 11)
    net.heal()

    def told(node):
        return next(
            (e["at"] for e in users[node].events if e["event"] == "conflict" and e["slot"] == slot),
            0,
        )

    at = await within(lambda: told(spare), 30)
    await within(lambda: all(map(told, members)), opt("wait", 60))
    net.say(
        "spare reported it:",
        bool(at),
        "| seconds later:",
        {n: round(told(n) - at, 1) if told(n) else None for n in members},
    )
    return not all(map(told, net.nodes))


main(case)
