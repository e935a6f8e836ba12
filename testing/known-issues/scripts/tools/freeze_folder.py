"""Has a release write a data folder for crates/keelway/tests/frozen.rs. In the folder above, run:

    PYTHONPATH=. python3 tools/freeze_folder.py KEELWAY out=NAME.tar.xz [how=rich]

how=rich has every kind of event, a slot with two leaders, a takeover and trimmed segments.
how=plain is the same without the second leader and a peer's move, which 0.5.0 gets wrong.
how=crowded has only the last segment of a log of 110,000 blocks, whose checkpoint has a page of
holes and points back to overflow lists.
how=forged has a late block that its leader never signed, which only 0.4.0 logs.
how=lone has a few blocks, a conflict and a crash, and needs nothing that 0.2.0 lacks.
how=joined has what 0.7.0 added: a host's epoch, members' records, a torn set and `relayed`.
Beside the folder go what its consumers and `slot` printed, and what its last block still lacks.
"""

import asyncio
import json
import shutil
import signal
import tarfile

from rigs.api import epoch_led_by_last
from rigs.basics import FIRST, opt, sleep, until
from rigs.blocks import Block, Key, flat
from rigs.chains import TINY, host, send, write_schedule
from rigs.cluster import Consumer, Node, main
from rigs.commands import has_role, run
from rigs.log_files import commits, flip, segments

HOW = opt("how", "rich")
WINDOW = 10
LEADERS = [Key(f"leader {n}") for n in range(3)]
# A checkpoint lists 65,536 holes and those of 65,535 slots before them. A page takes 8,192 more.
HOLES_FOR_A_PAGE = 65_536 + 32_768 + 8_192


def schedule(net, first, end, strangers_slots=()):
    net.leader = {slot: LEADERS[slot % 3] for slot in range(first, end)}
    net.leader |= dict.fromkeys(strangers_slots, Key("stranger"))
    write_schedule(net, net.folder / "schedule.json", first, end)


async def advance(net, nodes):
    net.slot += 1
    await asyncio.gather(*(node.set_tip(net.slot) for node in nodes))
    return net.slot


async def grow(net, nodes, tail, count, **shape):
    for _ in range(count):
        send(net, net.block(await advance(net, nodes), **shape or TINY), nodes)
        await until(lambda: net.slot in tail.blocks, 10)
        await sleep(0.35)


async def rich(net):
    net.flags = dict(tip="host", window_behind=WINDOW, log_limit="1MiB", owners=1)
    primary, peer = net.members(2)
    node = Node(net, "node", primary=primary.key.text)
    primary.flags["spares"] = node.key.text
    nodes, contested = [node, peer], FIRST + 41
    schedule(net, FIRST, FIRST + 100, [contested] if HOW == "rich" else [])
    net.slot = FIRST
    host(net, net.nodes)
    await net.start(net.nodes)

    if HOW == "rich":
        await peer.stop(signal.SIGTERM)
        peer.host = net.new_address()
        await net.start([peer])
    await until(lambda: has_role(peer, "member"), 20)
    await sleep(2)
    assert await node.set_identity(primary.key) not in (None, False)
    await primary.stop()

    plain, fill = Consumer(node), Consumer(node, fill=True)
    await grow(net, nodes, plain, 30, sets=1, k=16)
    await grow(net, nodes, plain, 10)
    stranger = Block(net.leader[contested], await advance(net, nodes), net.head, **TINY)
    await peer.stop(signal.SIGTERM)
    send(net, stranger, [node])
    await until(lambda: contested in plain.blocks and contested in fill.blocks, 10)
    await node.stop()
    # Under the corrected schedule, earlier cursors no longer give the stranger's block.
    since = {tail: tail.events.index(tail.blocks[contested]) for tail in (plain, fill)}
    schedule(net, FIRST, FIRST + 100)
    await net.start(nodes)
    send(net, net.block(contested, **TINY), nodes)
    await grow(net, nodes, plain, 2)

    missed = net.block(await advance(net, nodes), sets=2, k=2)
    await grow(net, nodes, plain, 2)
    net.block(await advance(net, nodes), **TINY)  # Nobody ever gets it.
    await grow(net, nodes, plain, 2)
    expired = net.block(await advance(net, nodes), sets=2, k=2)
    net.send(flat(expired)[:5], nodes)
    disputed = await advance(net, nodes)
    for _ in range(2):
        version = Block(net.leader[disputed], disputed, net.head, sets=2, k=2)
        net.send(version.sets[0].fragments, nodes)
        await sleep(0.3)
    await grow(net, nodes, plain, WINDOW + 4)
    await until(lambda: missed.slot in plain.gaps(), 20)
    await until(lambda: expired.slot in plain.abandoned(), 20)

    # A peer with an empty disk and a wider window takes the two blocks, and they come late.
    await peer.stop()
    peer.wipe()
    peer.flags["window_behind"] = 60
    await net.start([peer])
    for block in missed, expired:
        send(net, block, [peer])
    for tail in plain, fill:
        await until(lambda: {missed.slot, expired.slot} <= set(tail.blocks), 90)
    await grow(net, nodes, plain, 2 + opt("more", 0))

    oldest, first_segment = Consumer(node, name="oldest"), segments(node)[0]
    files = await leave_block_open(net, node, oldest) | {"oldest.jsonl": oldest.events}
    assert first_segment.exists(), "the log was trimmed under the oldest consumer; try more=1"
    files["plain.jsonl"], files["fill.jsonl"] = (it.events[since[it] :] for it in (plain, fill))
    files["trimmed.jsonl"] = plain.events[:1]
    files["slots.jsonl"] = [
        json.loads(run(net.binary, "slot", slot, "--data-dir", node.data, "--json").stdout)
        for slot in range(FIRST + 1, disputed + 1)
    ]
    files["identity.json"] = [json.loads((node.folder / "key.json").read_text())]
    files["about.json"][0]["member"] = primary.key.text
    return node, files


def segments_in_use(node):
    def is_in_use(path):
        with path.open("rb") as file:
            return any(file.read(16))

    return list(filter(is_in_use, segments(node)))


async def crowded(net):
    net.flags = dict(tip="host", window_ahead=200, log_limit="1GiB", owners=1)
    node = Node(net, "node")
    schedule(net, FIRST, FIRST + 300_000)
    net.slot = FIRST
    host(net, [node])
    await net.start([node])
    # Twenty forks take the even slots in turn, so each block names a far parent.
    heads, in_use = [net.block(FIRST, **TINY)] * 20, None
    send(net, net.head, [node])
    while in_use is None or segments_in_use(node) == in_use:
        fragments = []
        for fork in range(20):
            net.slot += 2
            heads[fork] = Block(net.leader[net.slot], net.slot, heads[fork], sets=1, k=1)
            heads[fork].parent = None
            fragments += flat(heads[fork])
        await node.set_tip(net.slot)
        assert await node.submit(fragments, 20), net.slot
        if in_use is None and net.slot > FIRST + 2 * HOLES_FOR_A_PAGE:
            in_use = segments_in_use(node)

    # The window must lie in the last segment.
    await node.stop(signal.SIGTERM)
    node.flags["window_behind"] = WINDOW
    schedule(net, net.slot - 1000, net.slot + 100)
    await net.start([node])
    net.head, plain = heads[-1], Consumer(node, "--from-slot", net.slot + 1)
    await grow(net, [node], plain, 3 * WINDOW)
    files = await leave_block_open(net, node, plain)
    for path in in_use:
        path.unlink()
    shutil.rmtree(node.data / "slots")
    return node, files | {"plain.jsonl": plain.events}


async def forged(net):
    """A node is down across an epoch's end, and comes back with only the new epoch's schedule."""
    net.flags = dict(tip="host", window_behind=WINDOW, log_limit="4MiB", owners=1)
    node, _, _, liar = nodes = net.members(4)
    epoch, net.slot = FIRST + 14, FIRST
    forged_slot = epoch - 3
    schedule(net, FIRST, FIRST + 200, [forged_slot])
    liar.flags["schedule"] = (net.folder / "schedule.json").rename(net.folder / "liar.json")
    schedule(net, FIRST, FIRST + 200)
    host(net, nodes)
    await net.start(nodes)
    plain, witness = Consumer(node), Consumer(nodes[1])
    await grow(net, nodes, plain, 8)
    await node.stop(signal.SIGTERM)
    await grow(net, nodes[1:], witness, 2)
    send(net, Block(Key("stranger"), await advance(net, nodes[1:]), net.head, **TINY), [liar])
    await grow(net, nodes[1:], witness, 3)
    node.flags["schedule"] = net.folder / "new.json"
    write_schedule(net, node.flags["schedule"], epoch, FIRST + 200)
    await net.start([node])
    # The chain stands still, so the missed slots end in a gap while polls still cover them.
    await grow(net, nodes, plain, 1)
    await until(lambda: set(range(FIRST + 1, epoch)) <= set(plain.blocks), 40)
    await grow(net, nodes, plain, 2 * WINDOW)
    files = await leave_block_open(net, node, plain)
    last_late = [it for it in plain.events if it["event"] == "late"][-1]
    assert last_late["slot"] != forged_slot, "no true late block follows the forgery; run it again"
    return node, files | {"plain.jsonl": plain.events, "forged.jsonl": [plain.blocks[forged_slot]]}


async def lone(net):
    net.flags = dict(tip="host", window_behind=WINDOW, log_limit="4MiB", owners=1)
    node, net.slot = Node(net, "node"), FIRST
    schedule(net, FIRST, FIRST + 100)
    host(net, [node])
    await net.start([node])
    plain = Consumer(node)
    await grow(net, [node], plain, WINDOW + 2)
    disputed = await advance(net, [node])
    for _ in range(2):
        version = Block(net.leader[disputed], disputed, net.head, sets=2, k=2)
        net.send(version.sets[0].fragments, [node])
        await sleep(0.3)
    await node.stop()
    await net.start([node])
    await grow(net, [node], plain, 3)
    return node, await leave_block_open(net, node, plain) | {"plain.jsonl": plain.events}


async def joined(net):
    net.flags = dict(tip="host", window_behind=WINDOW, log_limit="4MiB", owners=1, schedule=None)
    node, peer = nodes = [Node(net, name) for name in ("node", "peer")]
    for it in nodes:
        identity = it.key.write(it.folder / "key.json")
        it.flags = dict(identity=identity, entrypoint=f"{peer.host}:8002")
    # The file covers no slot of the log, so their leaders can come only from `epochs/`.
    net.leader, net.slot = dict.fromkeys(range(2 * FIRST), peer.key), FIRST
    write_schedule(net, net.folder / "schedule.json", 0, 1)
    host(net, nodes)
    for it in nodes:
        await it.start()
        assert await it.call("SetEpoch", epoch_led_by_last([node.key, peer.key], 2 * FIRST))
    for it in nodes:
        await until(it.ready, 30)
    plain = Consumer(node)
    await grow(net, nodes, plain, WINDOW + 2)
    block = net.block(await advance(net, nodes), sets=2, k=16)
    await peer.stop()
    net.send(block.sets[0].fragments, [node])
    await until(lambda: plain.events[-1].get("slot") == block.slot, 10)
    await node.stop()
    await plain.stop()
    segment = segments_in_use(node)[-1]
    _, records = commits(segment)[0][-1]
    flip(segment, next(at for _, _, at, size in records if size > 10_000) + 1000)
    assert await node.start()
    await sleep(1)
    net.send(block.sets[1].fragments[:15], [node], peer.host)
    await sleep(1)
    await node.stop(signal.SIGTERM)
    for name in "epochs/0.host", "records", "log/torn", "relayed":
        assert (node.data / name).exists(), name
    return node, {
        "about.json": [{"tip": net.slot, "lacking": [it.hex() for it in flat(block)]}],
        "identity.json": [json.loads((node.folder / "key.json").read_text())],
        "plain.jsonl": plain.events,
    }


async def leave_block_open(net, node, tail):
    block = net.block(await advance(net, [node]), sets=2, k=2)
    net.send(flat(block)[:5], [node])
    await until(lambda: any(it.get("slot") == block.slot for it in tail.events), 10)
    await sleep(1)
    await node.stop(signal.SIGTERM)
    await sleep(1)
    about = {"tip": net.slot, "lacking": [it.hex() for it in block.sets[1].fragments]}
    return {"about.json": [about]}


async def case(net):
    # The folder remembers these addresses, and a test must find nothing there.
    addresses = (f"127.77.60.{n}" for n in range(1, 255))
    net.new_address = lambda: next(addresses)
    makers = dict(rich=rich, plain=rich, crowded=crowded, forged=forged, lone=lone, joined=joined)
    node, files = await makers[HOW](net)
    assert not net.crashes
    with tarfile.open(opt("out", "frozen.tar.xz"), "w:xz") as archive:
        archive.add(node.data, "data")
        for name, lines in files.items():
            stored = [without_rigs_fields(line) for line in lines]
            (net.folder / name).write_text("".join(json.dumps(it) + "\n" for it in stored))
        for name in "schedule.json", *files:
            archive.add(net.folder / name, name)


def without_rigs_fields(line):
    is_event = isinstance(line, dict) and "cursor" in line
    return {k: v for k, v in line.items() if k not in ("at", "node")} if is_event else line


main(case)
