"""The first of four members loses its disk, and its operator starts that key on another machine,
as docs/moving.md says.
Later the old machine boots with its old config and an empty folder, and has no network for its
first `cut` seconds. The running member answers its peers throughout.
Exit 1 if the running member then loses its place. In the control the old machine has its network
at once.

Options: cut=9
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import main
from rigs.commands import gets_role
from rigs.joining import Epochs, cluster, member


async def case(net):
    old, *others = nodes = cluster(net, 4)
    stakes = {n.key: 10 for n in nodes}
    Epochs(net, 1000, lambda _: stakes)
    await net.start(nodes)
    await old.stop()
    old.wipe()
    new = member(net, "new", others[0], old.key)
    await net.start([new])
    assert await gets_role(new, "member", 10)
    await sleep(4)
    if not CONTROL:
        net.cut([old], others + [new])
    assert await old.start()
    await sleep(opt("cut", 9))
    net.say("before the network is back: old", await old.role(), "new", await new.role())
    net.heal()
    await sleep(12)
    roles = await old.role(), await new.role()
    net.say("12 s later: old", roles[0], "new", roles[1])
    return roles != ("spare", "member")


main(case)
