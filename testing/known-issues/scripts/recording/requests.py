"""Single calls to random nodes, each judged by what the logs held when it began."""

import random

from recording.chain import epoch_of
from recording.streams import sha
from recording.stubs import Connection, Failure, cause_of, pb
from recording.world import MEMORY_LIMIT, READ_TOKEN, URL_SECRET
from rigs.basics import now, sleep

PATIENCE = 20
# For this long after a fault, a node may still take a peer for unreachable.
AFTERMATH = 5


class Held:
    """The blocks that an answer must not deny."""

    def __init__(self, world, node):
        self.world, self.began = world, now()
        self.own = set(node.disk.logged_at)
        sources = [] if node in world.pair else world.sources_of(node)
        logs = [it.disk.logged_at for it in sources if it not in world.pair]
        self.nearby = {name for log in logs for name, at in log.items() if at < self.began - 1}

    def names(self):
        is_calm = not self.world.troubles(self.began - AFTERMATH, now())
        return self.own | self.nearby if is_calm else self.own


def whole_blocks(world, node, parts):
    blocks = []
    for part in parts:
        if part.HasField("block"):
            blocks.append(((part.block.slot, part.block.id.hex()), bytearray()))
        blocks[-1][1].extend(part.data)
    for name, data in blocks:
        holds = (signed := world.signed_as(*name)) and signed.sha == sha(data)
        world.need("fetch and History give whole, signed blocks", holds, node, name)
    return [name for name, _ in blocks]


def any_block(world):
    return random.choice([it for made in world.versions.values() for it in made])


def named(block):
    return pb.FetchBlockRequest(slot=block.slot, id=bytes.fromhex(block.id))


async def fetch(world, node, api):
    block, held = any_block(world), Held(world, node)
    try:
        parts = [it async for it in api.FetchBlock(named(block), timeout=PATIENCE)]
    except Failure as failure:
        if cause_of(node, "fetch", failure, ["not_found"]) == "not_found":
            holds = (block.slot, block.id) not in held.names() or "schedule" in failure.details()
            world.need("not_found is true", holds, node, block.slot, failure.details())
        return
    holds = whole_blocks(world, node, parts) == [(block.slot, block.id)]
    world.need("fetch gives the block that was named", holds, node, block.slot)


async def call_history(world, node, api, **request):
    parts = [it async for it in api.History(pb.HistoryRequest(**request), timeout=PATIENCE)]
    names = whole_blocks(world, node, [it.part for it in parts if it.HasField("part")])
    return names, [it.gap for it in parts if it.HasField("gap")]


async def history(world, node, api):
    last, held = any_block(world).slot, Held(world, node)
    first = last - random.randrange(12)
    names, gaps = await call_history(world, node, api, first_slot=first, last_slot=last)
    slots = [first, *(slot for slot, _ in names), last]
    holds = slots == sorted(slots) and len(set(names)) == len(names)
    world.need("History gives its range once, oldest first", holds, node, slots)
    excused = {
        s
        for it in gaps
        if it.reason == "unscheduled"
        for s in range(it.first_slot, it.last_slot + 1)
    }
    for slot in {slot for slot, _ in held.names() if first <= slot <= last} - excused:
        world.need("History gives each slot that is held", slot in slots[1:-1], node, slot, gaps)


async def chain(world, node, api):
    block, held = any_block(world), Held(world, node)
    first, last = block.slot - random.randrange(3, 20), block.slot - random.randrange(3)
    request = dict(first_slot=first, last_slot=last, chain=named(block))
    names, gaps = await call_history(world, node, api, **request)
    line = []
    while block and block.slot >= first:
        line.append((block.slot, block.id))
        block = block.parent
    wanted = [it for it in line if it[0] <= last]
    holds = names == wanted or gaps and names == wanted[: len(names)]
    world.need("History along a chain gives it, newest first", holds, node, request, names)
    for gap in gaps:
        lacking = [it for it in line if it[0] == gap.last_slot and gap.id]
        holds = gap.reason == "unscheduled" or not held.names().intersection(lacking)
        world.need("a chain's gap is true", holds, node, gap)


async def status(world, node, api):
    disk, read, epochs, process = node.disk, node.disk.last_seq, set(node.disk.epochs), node.process
    reply = await api.Status(pb.StatusRequest(), timeout=2)
    if disk is not node.disk or process is not node.process:
        return
    log = reply.log
    world.need("next_seq is past each event that was read", log.next_seq > read, node, read, log)
    world.need("the log keeps its limit", log.bytes <= log.limit_bytes, node, log)
    world.need("no secret is shown", URL_SECRET not in str(reply), node)
    current = {first for first in epochs if first >= reply.window.tip}
    holds = current <= {it.first_slot for it in reply.epochs}
    world.need("an epoch that got Ok outlasts a crash", holds, node, current, reply.epochs)
    with open(f"/proc/{process.pid}/status") as lines:
        for kib in [int(it.split()[1]) for it in lines if it.startswith("VmHWM")]:
            world.need("memory keeps its limit", kib << 10 <= MEMORY_LIMIT, node, kib)


async def expect_refusal(node, call, cause, promise):
    try:
        await call
        node.net.need(promise, False, node)
    except Failure as failure:
        if cause_of(node, "bad calls", failure, [cause]) == cause:
            node.net.need(promise, True)


async def bad_calls(world, node, _):
    tip = pb.SetTipRequest(slot=world.tip() + 500)
    async with Connection(node, READ_TOKEN) as api:
        call = api.SetTip(tip, timeout=2)
        await expect_refusal(node, call, "forbidden", "a reader's token can't move the tip")
    async with Connection(node, READ_TOKEN[:-1]) as api:
        call = api.Status(pb.StatusRequest(), timeout=2)
        await expect_refusal(node, call, "bad_token", "a wrong token reads nothing")
    if node.disk.epochs:
        epoch = epoch_of(world, max(node.disk.epochs))
        epoch.leaders[-1] ^= 1
        async with Connection(node) as api:
            call = api.SetEpoch(epoch, timeout=2)
            await expect_refusal(node, call, "invalid", "a contradicting epoch is refused")


async def ask(world, calls, gap):
    while True:
        await sleep(gap)
        node, call = random.choice(world.nodes), random.choice(calls)
        if not world.head or not node.up:
            continue
        token = random.choice([None, None, READ_TOKEN])
        try:
            async with Connection(node, token) as api:
                await call(world, node, api)
            world.counts[f"{call.__name__}: answered"] += 1
        except Failure as failure:
            cause_of(node, call.__name__, failure)
