"""One of two members keeps an old block that no later block descends from. The other member has
been wiped since. Its spare and observer ask History for that slot and its neighbours.

Exit 1 if History neither gives nor names that block, which the same node can fetch.
control=1 wipes nothing. With judge=skipped, exit 1 if it names a gap for a slot that was skipped.
"""

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import give, leaders, send_next
from rigs.cluster import Node, main
from rigs.observers import Observer, keyed


async def case(net):
    net.flags = dict(window_behind=10, owners=1, log_limit="64MiB")
    leaders(net)
    member, _ = members = net.members(2)
    spare = Node(net, "spare", primary=member.key.text)
    member.flags |= dict(spares=spare.key.text, observers=2)
    observer = Observer(net, "observer", upstream=keyed(member), **net.flags)
    await net.start(members)
    await send_next(net, members, 2, sets=1, k=4)
    parent = net.head
    await send_next(net, members, 1, sets=1, k=4)
    fork, net.head = net.head, parent
    await net.at(fork.slot + 1)
    await give(net, net.block(fork.slot + 1, sets=1, k=4), *members)
    skipped = net.head.slot + 1
    if opt("judge", "") == "skipped":
        await net.at(skipped + 1)
        await give(net, net.block(skipped + 1, sets=1, k=4), *members)
    await send_next(net, members, 20, sets=1, k=4)
    await sleep(1)
    if not CONTROL:
        await member.stop()
        member.wipe()
        await net.start([member])
    unnamed = 0
    for node in spare, observer:
        await net.start([node])
        if opt("judge", "") == "skipped":
            return (await node.command("history", skipped, skipped))[1] != []
        _, lines, _ = await node.command("history", parent.slot, fork.slot + 1)
        net.say(node, lines)
        assert (await node.command("fetch", fork.slot, fork.id))[0] == 0
        gaps = [it for it in lines if it.get("unreachable_peers")]
        is_named = any(it["first_slot"] <= fork.slot <= it["last_slot"] for it in gaps)
        unnamed += not is_named and fork.id not in [it.get("id") for it in lines]
        await node.stop()
    return unnamed > 0


main(case)
