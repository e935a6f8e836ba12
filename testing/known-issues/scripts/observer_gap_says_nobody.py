"""A member is wiped, and its peer keeps old blocks that no later block descends from. The member's
spare and observer ask History for them.

Exit 1 if a gap with 0 unreachable peers names a block that the same node can then fetch.
control=1 wipes nothing.
"""

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.observers import Observer, keyed


async def case(net):
    net.flags = dict(window_behind=20, owners=1, log_limit="64MiB")
    leaders(net)
    member, _ = members = net.members(2)
    spare = Node(net, "spare", primary=member.key.text)
    member.flags |= dict(spares=spare.key.text, observers=2)
    observer = Observer(net, "observer", upstream=keyed(member), **net.flags)
    await net.start(members)
    await send_next(net, members, 8, sets=1, k=4)
    await sleep(10)
    old, denials = sorted(net.signed), 0
    if not CONTROL:
        await member.stop()
        member.wipe()
        await net.start([member])
    for node, (first, last) in (spare, old[:2]), (observer, old[3:5]):
        await net.start([node])
        _, lines, _ = await node.command("history", first, last)
        gaps = [it for it in lines if it["event"] == "gap"]
        net.say(node, gaps)
        assert (await node.command("fetch", first, net.signed[first].id))[0] == 0
        denials += sum(not it.get("unreachable_peers") for it in gaps)
        await node.stop()
    return denials > 0


main(case)
