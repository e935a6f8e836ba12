"""A chain comes without a pause, while one node loses power, again and again. Its drive has a
cache, so a cut keeps any part of what no flush has covered. Needs root.

  nodes=1      with more, the others are its peers, and some consumers fail over to them
  faults=cut   a list of: cut, kill, damage (to the last commit), hang, full, wipe,
               slow (a consumer), outage (a cut as the blocks of a partition come late)
  resend=1     a lone node is sent the last slots again after each start
  lies=0       the percentage of starts after which the last slot's leader signs another version
  alone=0      the chain goes only to that node, so its peers may lack what a cut takes
  down=0       the longest time in seconds before a start
  rounds=12 window=150 sets=20 k=16 flush=2000 log=256MiB memory=256MiB seed=1 only=(early|durable)

Exit 1 if a consumer gets wrong bytes, a repeat or a splice, or lacks a block in the end; if a `seq`
is used twice; if a `block` is gone after a cut; or if `log verify` or a start fails.
"""

import asyncio
import collections
import json
import random
import signal

from rigs.basics import SLOT_S, now, opt, sleep, spans, within
from rigs.blocks import Block
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import verify
from rigs.disks import Drive, fill_disk, free_disk
from rigs.log_files import commits, segments
from rigs.records import Recorder

RNG = random.Random(opt("seed", 1))
SETS, K = opt("sets", 20), opt("k", 16)


async def lead(net, nodes):
    slot = net.tip()
    while not net.is_done:
        slot = max(slot + 1, net.tip())
        block = net.block(slot, sets=SETS, k=K)
        net.versions[slot].append(block)
        await net.at(slot)
        for number, one in enumerate(block.sets):
            await net.at(slot + 0.8 * number / SETS)
            net.send(one.fragments, nodes[:1] if opt("alone", 0) else nodes)


async def send_again(net, node, since):
    for slot in [slot for slot in net.signed if since <= slot < net.tip() + 2]:
        for one in net.versions[slot][-1].sets:
            net.send(one.fragments, [node])
            await sleep(0.002)


def record(net, nodes, first):
    node, start, only = nodes[:1], ("--from-slot", first), opt("only", "")
    kinds = dict(
        early=(node, "follow", "--early"),
        follow=(node, "follow"),
        tail=(node, "tail"),
        fill=(node, "tail", "--fill"),
    )
    if len(nodes) > 1:
        kinds |= {name + "-anywhere": (nodes, *words) for name, (_, *words) in kinds.items()}
    wanted = [name for name in kinds if not only or ("early" in name) == (only == "early")]
    return [Recorder(net, name, *kinds[name], *start) for name in wanted]


async def check_durable(net, node, users, faults):
    """Each block that a consumer of this node alone had at the cut is in the stopped node's log."""
    verified = await asyncio.to_thread(verify, node)
    net.torn += verified.stdout.count("being written at a crash")
    if verified.returncode:
        faults.append(f"log verify: {verified.stdout}{verified.stderr}")
    had = {slot for user in users if user.nodes == [node] for slot, _ in list(user.blocks)[-1:]}
    for slot in had:
        if len(net.versions[slot]) == 1 and slot > net.wiped_at:
            _, said, error = await node.command("slot", slot)
            if "complete" not in str(said) and "late" not in str(said):
                faults.append(f"slot {slot} is not whole after a cut: {said} {error}")


def damage_last_commit(node):
    used = [(path, *commits(path)) for path in segments(node)[-2:]]
    path, found, end = [it for it in used if it[1]][-1]
    start, records = found[-1]
    # The first commit holds the witnesses. A start refuses damage to a large one.
    if start == 0 or len(records) > 12:
        return
    with path.open("r+b") as file:
        for at in range(start, min(end, path.stat().st_size), 4096):
            if RNG.random() < 0.6:
                file.seek(at)
                file.write(bytes(4096))


async def disturb(net, node, drive, users, fault, faults):
    if fault == "slow":
        user = RNG.choice(users).process
        user.send_signal(signal.SIGSTOP)
        asyncio.get_running_loop().call_later(RNG.uniform(1, 8), user.send_signal, signal.SIGCONT)
        return
    if fault in ("hang", "full"):
        began = now()
        drive.tell("hang 1") if fault == "hang" else await asyncio.to_thread(fill_disk, node)
        await sleep(RNG.uniform(0.5, 5))
        for user in users if fault == "hang" else []:
            soon = [e for e in user.blocks.values() if net.versions[e["slot"]][0].made > began]
            if soon and user.nodes == [node]:
                faults.append(f"{user.name} has a block while no flush ends: {soon[0]}")
        if RNG.random() < 0.5:
            drive.tell("hang 0")
            await asyncio.to_thread(free_disk, node)
            return
    if fault == "outage":
        net.cut([node], [*net.nodes[1:], "127.0.1.1"])
        await sleep(4)
        net.heal()
        tail = next(user for user in users if user.name == "tail")
        lates = tail.counts["late"]
        await within(lambda: tail.counts["late"] > lates, 3)
    since, at_cut = net.tip() - 16, net.tip()
    if fault in ("kill", "wipe", "damage"):
        await node.stop()
        if fault == "damage":
            damage_last_commit(node)
            await check_durable(net, node, [], faults)
        if fault == "wipe":
            await asyncio.to_thread(node.wipe)
            net.wiped_at = net.tip() + 1
    else:
        drive.tell("hang 1")
        await sleep(RNG.choice([0.03, 0.05, 0.2]))
        shape = RNG.choice([10, 50, 50, 80, 95]), RNG.choice([1, 8, 8, 64]), RNG.randrange(1 << 30)
        await drive.cut_power(*shape)
        await check_durable(net, node, users, faults)
    if RNG.randrange(100) < opt("lies", 0) and at_cut in net.signed:
        true = net.signed[at_cut]
        net.versions[at_cut].append(Block(net.leader[at_cut], at_cut, true.parent, SETS, K))
    await sleep(RNG.choice([0, opt("down", 0)]))
    is_ready = await node.start() and await within(node.ready, 5 if fault == "full" else 40)
    if not is_ready and fault != "full":
        faults.append(f"it is not ready: {(node.folder / 'log').read_text()[-600:]}")
    if fault == "full":
        await asyncio.to_thread(free_disk, node)
        await within(node.ready, 30)
    # Followers get their turn before the peers' logs wrap.
    await sleep(opt("down", 0) / 4)
    if opt("resend", 1):
        # New consumers come to what is torn before it can come again.
        if not opt("only", "") and len(users) < 16:
            for words in ("tail",), ("follow", "--early"):
                name, start = f"{words[0]}-{net.tip()}", ("--from-slot", max(since, net.first))
                users.append(Recorder(net, name, [node], *words, *start))
        await sleep(RNG.choice([0, 0.5]))
        await send_again(net, node, since)


def judge(net, user):
    if lacking := lacks(net, user):
        yield f"lacks {spans(lacking)}: {user.story(lacking[0])[-4:]}"
    yield from user.faults[:3]


def lacks(net, user):
    owed = [it for slot, it in net.signed.items() if slot >= user.words[-1]]
    if (len(net.nodes) == 1 or opt("alone", 0)) and not opt("resend", 1):
        owed = owed[-3:]
    # A subscription ends a slot once, and no block follows a conflict.
    lies_too = user.words[0] == "follow" and len(net.nodes) > 1 and not opt("resend", 1)
    return [
        it.slot for it in owed if not user.has(it) and (lies_too or len(net.versions[it.slot]) == 1)
    ]


async def case(net):
    count, faults = opt("nodes", 1), []
    net.flags |= dict(log_limit=opt("log", "256MiB"), memory_limit=opt("memory", "256MiB"))
    net.flags["window_behind"] = opt("window", 150)
    nodes = net.members(count) if count > 1 else [Node(net, "n0")]
    node = nodes[0]
    leaders(net)
    net.versions, net.is_done, net.torn, net.wiped_at = collections.defaultdict(list), False, 0, 0
    with Drive(node, opt("disk", 400)) as drive:
        drive.tell("cache")
        drive.tell("flush", opt("flush", 2000))
        await net.start(nodes)
        net.first = net.tip() + 1
        users, leading = record(net, nodes, net.first), asyncio.ensure_future(lead(net, nodes))
        for _ in range(opt("rounds", 12)):
            await sleep(RNG.choice([0, RNG.uniform(0.1, 1.5)]))
            fault = RNG.choice(opt("faults", "cut").split(","))
            if opt("verbose", 0):
                net.say(fault)
            await disturb(net, node, drive, users, fault, faults)
        await sleep(5 * SLOT_S)
        net.is_done = True
        await leading
        await within(lambda: not any(lacks(net, user) for user in users), opt("patience", 20))
        numbers = {}
        for user in users:
            await user.stop()
            (net.folder / f"events-{user.name}").write_text("\n".join(map(json.dumps, user.events)))
            faults += [f"{user.name}: {fault}" for fault in judge(net, user)]
            for seq, it in user.numbered() if user.nodes == [node] and not net.wiped_at else []:
                if numbers.setdefault(seq, it) != it:
                    faults.append(f"{user.name}: {seq} is {it}, and was {numbers[seq]}")
        verified = verify(node)
        faults += [verified.stdout + verified.stderr] * bool(verified.returncode) + net.crashes
        left = verified.stdout.count("being written at a crash")
        net.say(f"{len(net.signed)} blocks; torn sets: {net.torn} seen, {left} left")
        for user in users[: 10 if opt("verbose", 0) else 0]:
            print(user.name, dict(user.counts))
    print(*faults[:20], sep="\n")
    return faults


main(case)
