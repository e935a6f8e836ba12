"""Records clients of a cluster with hostile seats, or of a large one, while its nodes fail.
In the folder above, run:

    PYTHONPATH=. python3 tools/record_seats.py KEELWAY [seed=1] [seconds=40] [option=value...]

  nodes=5 members    seats=16    hostile=4 of those seats    ms=50 for a round
  sets=1 at most in a block, of k=2    delay=0 ms on each hop, which then has loss=0 percent
  only=kill,wipe,... picks faults    control=1 leaves out faults and lies
  spoil=1 tests the checker: it changes its own copy of a block, and must exit 1

Near relays need `nodes=70 seats=1 hostile=0 ms=400 delay=3 sets=4 k=32`.
It prints how often each promise was put to the test, and exits 1 if one was broken.
"""

import asyncio
import collections
import gc
import random
import signal
import types

from rigs.basics import CONTROL, now, opt, sleep, spans, within
from rigs.blocks import Block, Key, flat
from rigs.cluster import main, write_leaders
from rigs.commands import report, verify
from rigs.delay import delay_every_hop
from rigs.records import Recorder

SEATS, MS, SECONDS = opt("seats", 16), opt("ms", 50), opt("seconds", 40)
HOSTILE = 0 if CONTROL else opt("hostile", 4)
KINDS = opt("only", "kill,stop,pause,wipe,cut,split,no_udp").split(",")
# A block that a reachable peer keeps comes within 25 s plus its transfer.
SETTLING = 40
applied, broken = collections.Counter(), collections.defaultdict(list)


def need(promise, holds, *details, times=1):
    applied[promise] += times
    if not holds:
        broken[promise].append(details)


def is_honest(slot):
    return slot % SEATS >= HOSTILE


class Roamer(Recorder):
    """A subscriber that crashes, and resumes from its cursor on another node."""

    cursor = None

    def note(self, event):
        self.cursor = event.get("cursor", self.cursor)
        if event["event"] == "block" and "sha256" not in event:
            # An earlier run of the command printed some of its ranges, each with its own hash.
            signed = {it.id: it.sha for it in self.net.versions[event["slot"]]}
            event["sha256"] = signed.get(event["id"])
        super().note(event)

    async def move(self, node):
        await self.stop()
        self.nodes = [node]
        self.words = ("tail", "--cursor", self.cursor) if self.cursor else self.words
        self.process, self.task = None, asyncio.ensure_future(self.read())
        await within(lambda: self.process, 10)


def sign(net, slot, parent, rng, **shape):
    shape = dict(sets=rng.randint(1, opt("sets", 1)), k=opt("k", 2)) | shape
    parent = parent or types.SimpleNamespace(slot=slot - SEATS, id=bytes(32).hex())
    net.versions[slot].append(block := Block(net.leader[slot], slot, parent, rng=rng, **shape))
    return block


def lie(net, slot, heads, rng):
    """Two versions for different nodes, or a block that is never finished."""
    some = rng.sample(net.nodes, 2)
    if slot % 2:
        for node in some:
            net.send(flat(block := sign(net, slot, heads.get(slot % SEATS), rng)), [node])
        heads[slot % SEATS] = block
    else:
        block = sign(net, slot, None, rng, sets=3)
        net.send(block.sets[rng.randrange(2)].fragments + block.sets[2].fragments[:1], some)


async def lead(net, first, end, rng):
    heads, holders = {}, {node.key: node for node in net.nodes}
    for slot in range(first, end):
        await sleep(max(0, net.genesis_ms / 1000 + slot // SEATS * MS / 1000 - now()))
        if not is_honest(slot):
            lie(net, slot, heads, rng)
        elif (node := holders[net.leader[slot]]).up and rng.random() > 0.02:
            heads[slot % SEATS] = block = sign(net, slot, heads.get(slot % SEATS), rng)
            asyncio.ensure_future(node.submit(flat(block)))


async def come_back(net, node, kind, users):
    """A ready node can fetch what all the steady members' subscribers had before its start."""
    steady = [users[it] for it in users if it is not node]
    owed = set.intersection(*({name for name in it.blocks if is_honest(name[0])} for it in steady))
    began = now()
    await node.start()
    if kind == "wipe":
        net.window_at_wipe[node] = net.tip() - 60_000 // MS * SEATS
    need("a returning node gets ready", is_ready := await within(node.ready, 60), node, kind)
    if not is_ready:
        return
    net.say(node, f"is ready after {now() - began:.1f} s")
    for slot, block_id in sorted(owed)[-1 :: -len(owed) // 4 or -1]:
        _, lines, error = await node.command("fetch", slot, block_id)
        is_right = lines and lines[0]["sha256"] == net.versions[slot][0].sha
        need("a ready node gives its peers' blocks", is_right, node, slot, error)


async def disturb(net, users, rng):
    ends_at, count = now() + SECONDS, max(1, len(net.nodes) // 8)
    while now() < ends_at and not CONTROL:
        await sleep(rng.uniform(0.5, 3))
        kind, seconds = rng.choice(KINDS), rng.choice([0.5, 2, 5, 10])
        who = [rng.choice(list(users))]
        rest = [it for it in net.nodes if it not in who]
        who += rng.sample(rest, len(net.nodes) // 2 - 1 if kind == "split" else count - 1)
        net.say(kind, who, seconds, "s")
        applied[f"(faults: {kind})"] += 1
        if kind == "pause":
            [it.pause() for it in who]
            await sleep(seconds)
            [it.resume() for it in who]
        elif kind in ("cut", "split", "no_udp"):
            if kind == "no_udp":
                net.rules("cut", net.way(net.nodes, who) + " ip protocol udp drop")
            else:
                net.cut(who, [it for it in net.nodes if it not in who])
            await sleep(seconds)
            net.heal()
        else:
            for node in who:
                await node.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
                if kind == "wipe":
                    node.wipe()
            await sleep(seconds)
            await asyncio.gather(*(come_back(net, it, kind, users) for it in who))


async def roam(net, roamers, rng):
    while True:
        await sleep(rng.uniform(0.5, 2))
        await asyncio.shield(rng.choice(roamers).move(rng.choice(net.nodes)))
        applied["(cursors resumed)"] += 1


async def kept_blocks(net, nodes, first):
    """Reads the logs again, since a block that only a wiped node had is owed to nobody."""
    readers = [Recorder(net, f"{it} last", [it], "tail", "--from-slot", first) for it in nodes]
    size = -1
    while size < (size := sum(len(it.blocks) for it in readers)):
        await sleep(3)
    names = {name for it in readers for name in it.blocks | it.late if is_honest(name[0])}
    return readers, [net.versions[slot][0] for slot, _ in sorted(names)]


async def case(net):
    # Its pauses would hold the leaders up.
    gc.disable()
    if opt("delay", 0):
        delay_every_hop(net, opt("delay", 0) / 1000, opt("loss", 0) / 100)
    rng, nodes = random.Random(opt("seed", 1)), net.members(opt("nodes", 5))
    net.flags |= dict(owners=1, log_limit="1GiB", proposers=SEATS, slot_ms=MS)
    net.genesis_ms, net.versions = int(now() * 1000) - 100 * MS, collections.defaultdict(list)
    net.tip = lambda: int((now() * 1000 - net.genesis_ms) / MS) * SEATS
    net.window_at_wipe = {}
    liars = [Key(f"liar {n}") for n in range(HOSTILE)]
    net.leader = {
        slot: rng.choice(nodes).key if is_honest(slot) else liars[slot % SEATS]
        for slot in range((SECONDS + 240) * 1000 // MS * SEATS)
    }
    write_leaders(net.folder / "schedule.json", net.leader)
    await net.start(nodes)
    first, watched = net.tip() + 2000 // MS * SEATS, nodes[:5]
    start = "--from-slot", first
    tails = {it: Recorder(net, f"{it} tail", [it], "tail", *start) for it in watched}
    roamers = [Roamer(net, f"roamer {n}", [nodes[n]], "tail", *start) for n in range(2)]
    users = [*tails.values(), *roamers]
    users += [Recorder(net, f"{it} follow", [it], "follow", *start) for it in watched[:2]]
    users.append(Recorder(net, "early", watched[::-1], "follow", "--early", *start))
    roaming = asyncio.ensure_future(roam(net, roamers, random.Random(rng.random())))
    end = first + (SECONDS + 10) * 1000 // MS * SEATS
    await asyncio.gather(
        lead(net, first, end, random.Random(rng.random())), disturb(net, tails, rng)
    )
    roaming.cancel()
    readers, kept = await kept_blocks(net, nodes, first)
    if opt("spoil", 0):
        kept[0].id = kept[1].id

    def lacking(user):
        # A wiped node fetches only its window, so a new subscriber gets a gap for older slots.
        oldest = net.window_at_wipe.get(user.nodes[0], 0) if user in readers else 0
        gaps = [it for it in user.events if it["event"] == "gap"]
        told = {s for it in gaps for s in range(it["first_slot"], min(it["last_slot"] + 1, oldest))}
        return [it.slot for it in kept if not user.has(it) and it.slot not in told]

    began = now()
    await within(lambda: sleep(1, not any(map(lacking, users + readers))), SETTLING)
    net.say(f"{len(kept)} honest blocks are kept, and clients took {now() - began:.0f} s more")
    counts = collections.Counter()
    for node in nodes:
        counts["substitute relays"] += (await report(node))["relay"]["substituted"]
    for user in users + readers:
        await user.stop()
        call, slots = user.words[0], lacking(user)
        story = [(slot, user.story(slot)) for slot in slots[:2]]
        promise = f"{call} gets each honest block that a member keeps"
        need(promise, not slots, user.name, len(slots), spans(slots)[:99], story, times=len(kept))
        promise = f"{call} gives signed bytes once, in order, and blames no honest leader"
        need(promise, not user.faults, user.name, user.faults[:2], times=len(user.events))
        counts.update({f"{call}: {kind}": n for kind, n in user.counts.items()})
    for node in nodes:
        need("each node is ready in the end", await within(node.ready, 10), node)
    for node in nodes:
        await node.stop(signal.SIGTERM)
        need("each log verifies", not verify(node).returncode, node)
    need("no node stops by itself", not net.crashes, net.crashes)
    print("counts", dict(sorted(counts.items())))
    for promise, count in sorted(applied.items()):
        print(f"{'BROKEN' if promise in broken else 'held':6} {count:7}  {promise}")
        print(*(f"         {it}\n" for it in broken.get(promise, [])[:6]), sep="", end="")
    return bool(broken)


main(case)
