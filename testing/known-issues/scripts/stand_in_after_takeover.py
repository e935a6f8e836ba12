"""The old primary starts while the node that took over does not answer.

how=wiped: it has an empty folder, and the other node is paused for 5 s.
Right: the node that took over is the member afterwards. control=1: the folder is kept.

how=restart: it has its folder, the other node is down, and it is then restarted.
Right: it still warns `stands_in`. control=1: no restart.
"""

from rigs.basics import opt, sleep
from rigs.cluster import Node, light, main


async def case(net):
    light(net)
    primary, *others = net.members(4)
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    net.schedule(lambda slot: others[slot // 4 % 3].key)
    await net.start(net.nodes)
    net.lead(others)
    await sleep(1)
    await primary.stop()
    assert await spare.set_identity(primary.key)
    await sleep(3)
    has_trigger = not opt("control", 0)
    if opt("how", "wiped") == "wiped":
        if has_trigger:
            primary.wipe()
        spare.pause()
        await primary.start()
        await sleep(5)
        spare.resume()
        await sleep(8)
        net.say("the node that took over is a", role := await spare.role())
        return role != "member"
    await spare.stop()
    await primary.start()
    await sleep(5)
    if has_trigger:
        await primary.stop()
        await primary.start()
        await sleep(5)
    _, (status,), _ = await primary.command("status")
    net.say(findings := [it["name"] for it in status["findings"]])
    return "stands_in" not in findings


main(case)
