"""A member has logged one version of a slot, and its last commit loses the bytes of its set. Its
peer has the leader's other version, on which the chain goes on.

  sets=3 of 3 had come    shared=0 sets are in both versions    old=1 lets the slot leave the window
  only=follow has no other consumer wait    slots=6 come at least, before and after a restart
  crash=1 loses the commit that replaces the torn set, but not the file that gives that set up
  late=1 with old=1 has the member's version come late, from another member that then stops

Exit 1 if the member does not become ready, a follower lacks the chain's version, a consumer gets a
splice or a conflict without a proof, a subscription does not end the slot, or `log verify` fails.
"""

import asyncio
import collections
import signal

from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import run, verify
from rigs.log_files import commits, flip, segments
from rigs.records import Recorder
from rigs.torn_sets import Forking


def record(net, node, when, slot):
    kinds = dict(tail=["tail"], fill=["tail", "--fill"], follow=["follow", "--early"])
    return [Recorder(net, f"{when} {it}", [node], *kinds[it], "--from-slot", slot) for it in kinds]


async def give_late(block, giver, bystander, node, tail):
    """A slot ends in a gap only while the member reaches some peer."""
    net = node.net
    net.cut([node, bystander], [giver], "giver")
    net.send(flat(block), [giver])
    for slot in range(block.slot + 1, block.slot + 40):
        await net.at(slot)
        net.versions[slot].append(net.block(slot))
        net.send(flat(net.head), net.nodes)
        if tail.counts["gap"]:
            break
    # Each slot that leaves the window takes a commit, and the late block's must be the last.
    await net.at(slot + 12)
    await bystander.stop()
    net.heal("giver")
    await until(lambda: tail.late, 30)
    await asyncio.gather(node.stop(), giver.stop())


async def crash_before_replacing(node, users):
    """The folder is as just before the peer answered, but for `torn`, which a commit follows."""
    torn, before = node.data / "log/torn", node.folder / "before"
    # Nobody may see the commits that get lost.
    for user in users:
        user.process.send_signal(signal.SIGSTOP)
    await node.start()
    await until(torn.exists, 10)
    await node.stop(signal.SIGTERM)
    run("cp", "-a", node.data, before)
    node.net.heal()
    await node.start()
    await until(lambda: torn.read_bytes() != (before / "log/torn").read_bytes(), 30)
    await node.stop()
    torn.replace(before / "log/torn")
    node.wipe()
    before.rename(node.data)
    for user in users:
        user.process.send_signal(signal.SIGCONT)


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="64MiB", window_behind=8 if opt("old", 0) else None)
    net.versions = collections.defaultdict(list)
    node, peer, *helpers = net.members(2 + 2 * opt("late", 0))
    await net.start(net.nodes)
    net.cut([node, *helpers], [peer])
    slot = net.tip() + 1
    own, other = (net.block(slot, None, rng=Forking(opt("shared", 0))) for _ in range(2))
    net.versions[slot] += [own, other]
    users = record(net, node, "old", slot)
    net.send(flat(other), [peer])
    if helpers:
        await give_late(own, *helpers, node, users[0])
    for number, one in enumerate([] if helpers else own.sets[: opt("sets", 3)]):
        net.send(one.fragments, [node])
        await until(lambda: all(it.counts["range"] > number for it in users), 5)
    await node.stop()
    _, records = commits(segments(node)[0])[0][-1]
    *_, at = [at for _, _, at, size in records if size > 10_000]
    if not CONTROL:
        flip(segments(node)[0], at + 1000)
    # Otherwise the first child could be signed for this same slot.
    await net.at(slot)
    await sleep(5 * opt("old", 0))
    if opt("crash", 0) and not CONTROL:
        await crash_before_replacing(node, users)
    net.heal()
    await node.start()
    faults = []
    if not await within(node.ready, opt("patience", 15)):
        faults.append(f"it is not ready: {(await node.command('status'))[1]}"[:500])
    users += record(net, node, "new", slot)

    def is_served(user):
        has_ended = slot in user.ended or user.counts["gap"]
        is_told = user.has(other) or any(it.startswith("conflict") for it in user.counts)
        # A fill gives only a slot's first block, and leaves a second one to its consumer.
        is_told |= (slot, own.id) in user.blocks and (slot, other.id) in user.late
        if opt("only", "") not in user.name:
            return True
        return user.has(other) if "follow" in user.name else has_ended and is_told

    async def go_on():
        for count in range(40):
            await net.at(child := net.tip() + 1)
            net.versions[child].append(net.block(child))
            net.send(flat(net.head), [node, peer])
            if all(map(is_served, users)) and count > opt("slots", 6):
                break

    await go_on()
    await node.stop(signal.SIGTERM)
    await node.start()
    users += record(net, node, "last", slot)
    await go_on()
    for user in users:
        net.say(user.name, user.story(slot))
        proofs = [e["proof"] for e in user.events if e["event"] == "conflict"]
        faults += user.faults + [f"{user.name} waits"] * (not is_served(user))
        is_told_of_torn = (slot, own.id) in user.late and not CONTROL
        is_told_of_torn &= not (helpers and "old" in user.name)
        faults += [f"{user.name} has a late for the torn block"] * is_told_of_torn
        faults += [f"{user.name} has no proof"] * (proofs[:1] == [[]])
    verified = verify(node)
    net.say(verified.stdout, faults)
    return faults or verified.returncode


main(case)
