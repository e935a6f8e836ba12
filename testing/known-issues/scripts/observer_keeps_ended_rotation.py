"""A schedule ends a chain's `rotation`, and then runs out. The retired key signs a later slot.

Exit 1 if an observer gives that block, which its upstream refuses. In the control the schedule has
not run out.
"""

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import Key
from rigs.chains import TINY, send_next
from rigs.cluster import Consumer, Node, light, main, write_leaders
from rigs.commands import why_not_ready


async def case(net):
    light(net)
    net.flags["memory_limit"] = "512MiB"
    old, new, file = Key("old"), Key("new"), net.folder / "schedule.json"
    net.leader = dict.fromkeys(range(4000), old)
    write_leaders(file, {1: old})
    (member,) = net.members(1)
    member.flags |= dict(rotation=old.text, observers=4)
    upstream = f"{member.key.text}@{member.host}:8002"
    observer = Node(net, "observer", peers=None, identity=None, schedule=None, upstream=upstream)
    await net.start([member])
    await net.start([observer])
    tails = Consumer(member), Consumer(observer)
    await send_next(net, [member], 2, **TINY)
    await until(lambda: len(tails[1].blocks) == 2, 10)
    first = net.tip() + 10
    end = first + 30
    given = dict.fromkeys(range(first, 4000 if CONTROL else end), new)
    write_leaders(file, given)
    net.leader |= dict.fromkeys(range(first, end), new)
    assert await member.call("Reload")
    await net.at(end - 5)
    await send_next(net, [member], 2, **TINY)
    await until(lambda: len(tails[1].blocks) == 4, 10)
    await net.at(end + 5)
    await send_next(net, [member, observer], 3, **TINY)
    await within(lambda: len(tails[1].blocks) > 4, 5)
    await sleep(1)
    taken = [[slot for slot in tail.blocks if slot >= end] for tail in tails]
    net.say("the retired key's blocks, at the member and the observer:", *taken)
    net.say("the observer is ready:", await observer.ready(), await why_not_ready(observer))
    return any(taken)


main(case)
