"""Three members have a peer list. A spare names its primary and another member as entrypoints
(docs/moving.md).
Exit 1 if the ready spare says that it is cut off when asked for a History with a skipped slot,
or for an unknown block.
control=1: the spare has the peer list too.
"""

from rigs.basics import CONTROL, sleep
from rigs.cluster import Node, main
from rigs.rpc import MockRpc


async def case(net):
    members = net.members(3)
    net.schedule(lambda slot: members[slot // 2 % 3].key)
    net.flags |= dict(rpc=MockRpc(net).url, schedule=None, genesis_unix_ms=None, slot_ms=400)
    net.flags |= dict(owners=1, log_limit="64MiB")
    spare = Node(net, "spare", primary=members[0].key.text)
    members[0].flags["spares"] = spare.key.text
    if not CONTROL:
        spare.flags |= dict(peers=None, entrypoint=[f"{n.host}:8002" for n in members[:2]])
    await net.start(members)
    await net.start([spare])
    net.lead(members[:2], sets=1, k=4)
    await sleep(12)
    slots = sorted(net.signed)
    history, lines, why = await spare.command("history", slots[1], slots[-3], patience=15)
    fetch, _, error = await spare.command("fetch", slots[1], "11" * 32, patience=15)
    assert await spare.ready()
    net.say("history:", history, why, "| fetch:", fetch, error)
    # A spare names each skipped slot in a gap without an id, and so exits with 1.
    given = [it["slot"] if it["event"] == "block" else it["id"] for it in lines]
    return why or list(filter(None, given)) != slots[1:-2] or "cut off" in error


main(case)
