"""A primary moves, and its spare follows. Later it is stopped to go back to its listed address.
Meanwhile the two other members are restarted, one at a time.

Exit 1 if the spare has not found the primary 30 s after it is back. The control leaves out
those two restarts.
"""

import signal

from rigs.basics import opt, sleep, until, within
from rigs.cluster import Node, User, main


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    nodes = net.members(3)
    primary, others = nodes[0], nodes[1:]
    listed = primary.host
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda s: others[s // 4 % 2].key)
    await net.start(net.nodes)
    net.lead(others)
    mine = User(spare)

    async def is_followed():
        return (
            (await spare.command("status"))[1][0]["member"]["member_address"]
            == f"{primary.host}:8002"
            and await spare.ready()
            and max(mine.blocks, default=0) > net.tip() - 5
        )

    await primary.stop(signal.SIGTERM)
    primary.host = net.new_address()
    await net.start([primary])
    await until(is_followed, 15)
    await sleep(2)
    await primary.stop(signal.SIGTERM)
    for n in others * (not opt("control", 0)):
        await n.stop(signal.SIGTERM)
        await net.start([n])
    await sleep(2)
    primary.host = listed
    await net.start([primary])
    found = await within(is_followed, 30)
    net.say(
        "primary:",
        await primary.role(),
        "; spare: follows it",
        bool(found),
        f"and is {net.tip() - max(mine.blocks)} slots behind;",
        (await spare.status()).get(3, b"").decode(),
    )
    return not found


main(case)
