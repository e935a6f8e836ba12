"""A leader signs a whole block, and then a set that is no part of it. A member's last commit loses
the bytes of that set. Its peer has only the block.

  start=48 is the set's index, and the block ends at 48    old=1 lets the slot leave the window

Exit 1 if the member does not become ready, a consumer does not get the block exactly once, or a new
member can't get it from that one.
"""

import collections
import signal

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.blocks import any_set, flat
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import served, verify
from rigs.log_files import commits, flip, segments
from rigs.records import Recorder


def record(net, node, when, slot):
    kinds = dict(tail=["tail"], fill=["tail", "--fill"], follow=["follow"])
    return [Recorder(net, f"{when} {it}", [node], *kinds[it], "--from-slot", slot) for it in kinds]


def logged_sets(node):
    records = [it for _, records in commits(segments(node)[0])[0] for it in records]
    return [at for _, _, at, size in records if size > 10_000]


def blocks_of(user, slot):
    return [
        e["event"] for e in user.events if e["event"] in ("block", "late") and e["slot"] == slot
    ]


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="64MiB", window_behind=8 if opt("old", 0) else None)
    net.versions = collections.defaultdict(list)
    node, peer = net.members(2)
    await net.start(net.nodes)
    net.cut([node], [peer])
    slot = net.tip() + 1
    block = net.block(slot)
    # Two entries tell the recorders that the leader has lied.
    net.versions[slot] += [block, block]
    users = record(net, node, "old", slot)
    net.send(flat(block), net.nodes)
    await until(lambda: all(it.has(block) for it in users), 5)
    stray = any_set(net.leader[slot], slot, 12, 12, opt("start", 48), 100, bytes.fromhex(block.id))
    net.send(stray.data[:1], [node])
    await until(lambda: any(it.startswith("conflict") for it in users[0].counts), 5)
    net.send(stray.data + stray.parity, [node])
    await until(lambda: len(logged_sets(node)) > len(block.sets), 5)
    await node.stop()
    if not CONTROL:
        flip(segments(node)[0], logged_sets(node)[-1] + 1000)
    # Otherwise the first child could be signed for this same slot.
    await net.at(slot)
    await sleep(5 * opt("old", 0))
    net.heal()
    # With a child, a follower would get the block as an ancestor.
    faults, net.head = [], None
    for when in ("new", "last"):
        await node.stop(signal.SIGTERM)
        await node.start()
        if not await within(node.ready, 15):
            faults.append(f"it is not ready: {(await node.command('status'))[1]}"[:500])
        users += record(net, node, when, slot)
        for _ in range(15):
            await net.at(child := net.tip() + 1)
            net.versions[child].append(net.block(child))
            net.send(flat(net.head), net.nodes)
    for user in users:
        net.say(user.name, user.story(slot))
        faults += user.faults
        if blocks_of(user, slot) != ["block"]:
            faults.append(f"{user.name} got {blocks_of(user, slot)}")
    await peer.stop()
    peer.wipe()
    await net.start([peer])
    for one in net.nodes:
        faults += [f"{one} can't fetch it"] * ((await served(one, [slot]))[0] != [slot])
    verified = verify(node)
    net.say(verified.stdout, faults)
    return faults or verified.returncode


main(case)
