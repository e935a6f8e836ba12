"""Three members of this build join three of the last release. All lead, and one of this build
restarts on an empty folder.

Exit 1 if an old node counts a malformed packet. control=1 runs all six on the last release.
"""

from rigs.api import fields, repeated
from rigs.basics import opt, sleep
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import light, main
from rigs.overrides import run_as

OLD = release(LAST_RELEASE)


async def outcomes(node):
    entries = map(fields, repeated(await node.call("Status"), 13))
    return {it[1].decode(): it.get(2, 0) for it in entries}


async def case(net):
    light(net)
    nodes = net.members(6)
    net.schedule(lambda slot: nodes[slot % 6].key)
    old = nodes if opt("control", 0) else nodes[:3]
    for node in old:
        run_as(node, OLD)
    await net.start(nodes[:3])
    await net.start(nodes[3:])
    net.lead(nodes)
    await sleep(4)
    await nodes[5].stop()
    nodes[5].wipe()
    await net.start(nodes[5:])
    await sleep(4)
    counts = [await outcomes(node) for node in old]
    net.say("malformed:", [it.get("malformed", 0) for it in counts])
    assert all(it["accepted"] for it in counts)
    return any(it.get("malformed") for it in counts)


main(case)
