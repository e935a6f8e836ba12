"""Leaders, a forger, and the host beside each member."""

import asyncio
import random

from recording.splices import splices_of
from recording.stubs import Connection, Failure, cause_of, pb
from recording.world import CHANGE, HOST_EPOCH, HOST_TOKEN, START
from rigs.basics import CONTROL, now, opt, sleep
from rigs.blocks import Block, flat

LOST_AFTER = 8
FATES = dict(submitted=60, fed=10, skipped=6, fork=5, late=4, unfinished=3, split=5, second=4)


class SharedStart:
    """Two of these with one seed give the same bytes for the first `shared` sets."""

    def __init__(self, seed, shared):
        self.same, self.left = random.Random(seed), shared

    def randbytes(self, count):
        self.left -= 1
        return (self.same if self.left >= 0 else random).randbytes(count)


async def submit(world, block):
    """If the leader's node does not take it, a feed brings it to the others."""
    node = next(it for it in world.voters if it.key is world.leader[block.slot])
    try:
        token = None if block.slot % 3 else HOST_TOKEN
        async with Connection(node, token) as api:
            for one in block.sets:
                request = pb.SubmitFragmentsRequest(fragments=one.fragments)
                await api.SubmitFragments(request, timeout=1)
    except Failure as failure:
        has_started = node.unanswered_since or now() < node.started + 3
        excused = ["invalid", "partly_taken"] if has_started else []
        cause_of(node, "SubmitFragments", failure, excused)
        return world.send(flat(block), world.voters)
    taken, disk = now(), node.disk

    def check():
        own = [it for it in world.troubles(taken - 1, taken + 3) if it.node is node]
        # A disk may have been wiped before it was read to its end.
        if world.is_honest(block.slot) and not own and disk is node.disk:
            holds = (block.slot, block.id) in disk.logged_at
            world.need("a submitted block that got Ok is logged", holds, node, block.slot)

    world.later.append(check)


async def spread(world, fate, block, other, rng):
    some = rng.sample(world.voters, len(world.voters))
    if fate == "fed":
        lossy = [f for one in block.sets for f in rng.sample(one.fragments, one.end - one.start)]
        world.send(rng.sample(lossy, len(lossy)), some[:2])
    elif fate == "late":
        await sleep(rng.uniform(1, 6))
        world.send(flat(block), some[:2])
    elif fate == "unfinished":
        world.send([f for one in block.sets[:-1] for f in one.fragments], some)
    elif fate == "split" and opt("splices", 0) and world.splices.get(block.slot):
        world.send(flat(rng.choice(world.splices[block.slot])), some)
    elif fate == "split":
        cut = rng.randrange(1, len(some))
        for one, another in zip(block.sets, other.sets, strict=True):
            world.send(one.fragments, some[:cut])
            world.send(another.fragments, some[cut:])
    else:
        await submit(world, block)
    if fate == "second":
        await sleep(rng.uniform(0, 1))
        world.send(flat(other), some[:2])


def drop_lost_blocks(world):
    """The chain forks off below a block that no member has got, as a real one would."""
    block = world.head
    while block and block.parent and block.made > now() - 2 * LOST_AFTER:
        is_held = any((block.slot, block.id) in node.disk.logged_at for node in world.voters)
        if not is_held and block.made < now() - LOST_AFTER:
            world.head = block.parent
        block = block.parent


async def lead(world, first, ends_at):
    """Like a real chain, it builds on a liar's version only once some node has given that."""
    rng, tasks, doubtful = world.random("chain"), [], []
    for slot in range(first, first + 10**6):
        if world.start_of(slot) > ends_at:
            return await asyncio.gather(*tasks)
        await world.at(slot)
        for it in doubtful:
            if any((it.slot, it.id) in node.disk.logged_at for node in world.voters):
                world.head = it
        drop_lost_blocks(world)
        (fate,) = rng.choices(list(FATES), FATES.values())
        # Only the first block names its parent by zeros.
        fate = fate if world.head and not CONTROL else "submitted"
        sets, k = rng.randint(1, opt("sets", 6)), rng.choice([1, 4, 16, 32, 32])
        shared, is_lie = rng.randrange(sets), fate in ("split", "second")
        world.counts[f"slots: {fate}"] += 1
        made = [
            Block(world.leader[slot], slot, world.head, sets, k, SharedStart(slot, shared), True)
            for _ in range(0 if fate == "skipped" else 1 + is_lie)
        ]
        doubtful = made * is_lie
        if is_lie and world.mode == "rpc":
            world.splices[slot] = splices_of(*made)
        if made:
            world.versions[slot], made[0].fate = made, fate
            world.head = made[0] if fate in ("submitted", "fed", "late") else world.head
            way = spread(world, fate, made[0], made[-1], world.random(slot))
            tasks.append(asyncio.ensure_future(way))


async def forge(world):
    """Sends real fragments with one signed bit changed."""
    while True:
        await sleep(0.05)
        for fragment in random.choices(flat(world.head), k=10) if world.head else []:
            forged = bytearray(fragment)
            forged[random.randrange(1000)] ^= 1 << random.randrange(8)
            world.send([forged], world.nodes, "127.0.1.2")


def epoch_of(world, first):
    keys, stakes = [it.key for it in world.voters], world.random(f"stakes {first}")
    return pb.SetEpochRequest(
        first_slot=first,
        validators=[pb.Validator(identity=it.public, stake=stakes.randint(90, 110)) for it in keys],
        leaders=[keys.index(world.leader[slot]) for slot in range(first, first + HOST_EPOCH)],
        slot_ms=world.ms_after if first == CHANGE else None,
    )


async def host(world, node):
    while True:
        await sleep(0.05)
        try:
            async with Connection(node) as api:
                await serve(world, node, api)
        except Failure as failure:
            cause_of(node, "the host's calls", failure, ["not_stored"])


async def serve(world, node, api):
    """Gives a disk each epoch only once, so one that a crash loses stays lost."""
    disk, run = node.disk, node.run
    while node.run == run and node.disk is disk:
        window = (await api.Status(pb.StatusRequest(), timeout=2)).window
        world.need("a root that got Ok outlasts a crash", window.root >= disk.root, node, window)
        if world.mode == "host":
            firsts = range(START - START % HOST_EPOCH, world.tip() + HOST_EPOCH + 1, HOST_EPOCH)
            for first in sorted(set(firsts) - disk.epochs):
                await api.SetEpoch(epoch_of(world, first), timeout=5)
                disk.epochs.add(first)
            await api.SetTip(pb.SetTipRequest(slot=world.tip()), timeout=2)
        root = (world.tip() - 60) // 20 * 20
        if node is world.voters[2] and root > disk.root:
            await api.SetRoot(pb.SetRootRequest(slot=root), timeout=5)
            disk.root = root
        await world.at(world.tip() + 1)
