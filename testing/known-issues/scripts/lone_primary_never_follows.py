"""A list of one member, which has a spare. Leaders send to whichever node is the member. The
primary dies, the spare takes over, and the old primary is started 5 s later.

Exit 1 if 25 s later it is not a spare that gets the blocks. The control lists a second member.
"""

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.chains import broadcast
from rigs.cluster import Node, User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    primary = net.members(1 + opt("control", 0))[0]
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda s: keys[s // 4 % 4])
    await net.start(net.nodes)
    member = [primary]
    broadcast(net, lambda: member)
    mine, theirs = User(primary), User(spare)
    await sleep(4)
    await primary.stop()
    assert await spare.set_identity(primary.key)
    member[:] = [spare]
    await sleep(5)
    await primary.start()
    await sleep(25)
    role, behind = await primary.role(), max(theirs.blocks) - max(mine.blocks)
    status = await primary.command("status")
    net.say(
        (
            f"old primary: {role}, ready {await primary.ready()}, {behind} slots behind the new "
            f"member; status exits {status[0]}"
        ),
        [f["name"] for f in status[1][0]["findings"]],
    )
    return role != "spare" or behind > 10


main(case)
