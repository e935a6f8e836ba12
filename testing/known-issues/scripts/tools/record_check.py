"""Records what clients send and get while real nodes fail, and holds it against the promises.
In the folder above, run:

    PYTHONPATH=. python3 tools/record_check.py KEELWAY [seed=1] [seconds=60] [option=value...]

  mode=host   members join by records, and get epochs and the tip from their hosts
  mode=rpc    the same from two mock RPCs, which always lag by lag=0 slots
  mode=mixed  a peer list and files, and half of the members start on the last release
  ms=400,200  the slot length before and after a change
  nodes=4 members    sets=6 at most in a block    window=SLOTS    log=512MiB, which must not fill
  spare=1 gives a member a spare, and has the two take over from each other
  delegate=1 keeps all but one of the validators' keys off their nodes, but not with mode=mixed
  only=kill,wipe,... picks faults    control=1 leaves out faults and lies
  splices=1, with mode=rpc, has liars send every node the same mix of two versions
  spoil=1 tests the checker: it changes its own copy of the chain, and exits 0 only if it notices

The seed picks the mode, the lengths, the chain and the faults, but not their timing.
It prints how often each promise was put to the test, and exits 1 if one was broken.
It needs root and grpcio-tools, and takes about 90 s and one core.
"""

import asyncio
import json
import signal

from recording import chain, faults, requests
from recording.streams import Follower, Subscriber, read_entries
from recording.world import HOST_TOKEN, READ_TOKEN, URL_SECRET, World
from rigs.basics import CHAIN, CONTROL, now, opt, sleep, spans, until, within
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import main
from rigs.commands import run, verify
from rigs.records import Recorder

OLD_BINARY = release(LAST_RELEASE)
# A block that a reachable peer keeps comes within 25 s plus its transfer.
SETTLING = 30
BEHIND = "seconds in which the checker was behind"


def start_consumers(world, first):
    nodes = world.nodes
    users = [Subscriber(world, "roaming tail", nodes, first, "tail", "remote")]
    for words in ("durable", "early", "early remote", "early rooting", "durable remote"):
        users.append(Follower(world, f"roaming {words}", nodes, first, "follow", *words.split()))
    for words in ("follow --early", "tail --fill"):
        users.append(Recorder(world, words, nodes[::-1], *words.split(), "--from-slot", first))
    for number, node in enumerate(nodes):
        word = ["early", "durable"][number % 2]
        users.append(Subscriber(world, f"{node} tail", [node], first, "tail"))
        users.append(Follower(world, f"{node} {word}", [node], first, "follow", word))
    return users


async def reread(world, node, first, users):
    """Reads the whole log anew after each start."""
    while True:
        run = node.run
        users.append(user := Subscriber(world, f"{node} run {run}", [node], first, "tail"))
        await until(lambda: node.run != run, 10**6)
        await user.stop()


def lacking(world, user):
    """The blocks that a member's log has and this consumer is still owed."""
    held = {name for node in world.voters for name in node.disk.logged_at}
    first = max(node.disk.first_slot for node in user.nodes) * ("--fill" not in user.words)
    owed = {name for name in held if name[0] >= first and world.is_honest(name[0])}
    if user.words[0] == "follow":
        parents = filter(None, (world.signed_as(*name).parent for name in user.blocks))
        owed |= held & {(it.slot, it.id) for it in parents}
    lowest = getattr(user, "lowest", 0)
    return [slot for slot, it in owed if slot >= lowest and not user.has(world.signed_as(slot, it))]


def silent_holes(world, user):
    gaps = [it for it in user.events if it["event"] == "gap"]
    named = {slot for it in gaps for slot in range(it["first_slot"], it["last_slot"] + 1)}
    parents = filter(None, (world.signed_as(*name).parent for name in user.blocks | user.late))
    return {it.slot for it in parents} - named - set(user.ended) if user.words[0] == "tail" else ()


async def settle(world, users):
    served = [it for it in users if not it.task.done()]

    async def is_settled():
        await sleep(1)
        return not any(lacking(world, it) or silent_holes(world, it) for it in served)

    before = world.counts[BEHIND]
    if not await within(is_settled, SETTLING) and world.counts[BEHIND] > before + SETTLING / 2:
        world.say("The checker lacked CPU, so it may not have read all that it was sent.")
    for user in served:
        slots = sorted(lacking(world, user))
        stories = [(world.versions[slot][0].fate, user.story(slot)) for slot in slots[-2:]]
        promise = f"{user.words[0]} gets each block that a member keeps"
        latest = [(it["slot"], round(it["at"] - world.t0, 1)) for it in user.blocks.values()][-8:]
        holders = [it for it in world.nodes if any(s in slots[-1:] for s, _ in it.disk.logged_at)]
        world.need(promise, not slots, user.name, spans(slots), holders, latest, stories)
    for node in world.nodes:
        holds = await within(node.ready, 10)
        world.need("each node is ready in the end", holds, node, (await node.status()).get(3))
    for node in world.voters:
        roles = [await it.role() for it in (world.pair if node in world.pair else [node])]
        world.need("each key has one member in the end", roles.count("member") == 1, node, roles)
    return served


async def check_the_rest(world, users, served):
    for user in served:
        # An owed slot may take a window's length to end.
        window = world.window or 60_000 // min(world.ms_before, world.ms_after)
        calm = max((it.ended for it in world.spells), default=0)
        is_due = now() - calm > window * max(world.ms_before, world.ms_after) / 1000 + 2
        holes = [it for it in silent_holes(world, user) if it < world.tip() - 2 * window]
        if is_due and user.words[0] == "tail":
            world.need("no hole is silent", not holes, user.name, spans(holes))
    for user in users:
        await user.stop()
        promise = f"{user.words[0]} gives signed bytes once, in order, and blames no honest leader"
        world.applied[promise] += len(user.events) - 1
        world.need(promise, not user.faults, user.name, user.faults[:2])
        world.counts.update({f"{user.words[0]}: {kind}": n for kind, n in user.counts.items()})
    for check in world.later:
        check()
    for slot, made in world.versions.items():
        logs = [node.disk for node in world.voters]
        holders = [[log for log in logs if (slot, it.id) in log.logged_at] for it in made]
        if holders[1:] and all(holders):
            holds = all(slot in log.conflicted for logs in holders for log in logs)
            world.need("members with different versions report it", holds, slot)
    for event in list(world.proofs.values())[::5]:
        (proof := world.folder / "proof.json").write_text(json.dumps(event))
        flags = "--schedule", world.folder / "schedule.json", "--chain-version", CHAIN
        done = run(world.binary, "proof", "verify", proof, *flags)
        world.need("a proof verifies", not done.returncode, event["slot"], done.stderr)
    for node in world.nodes:
        await node.stop(signal.SIGTERM)
        done, said = verify(node), (node.folder / "log").read_text()
        world.need("each log verifies", not done.returncode, node, done.stdout, done.stderr)
        world.need("no node panics", "panicked" not in said, node)
        secrets = [it for it in (READ_TOKEN, HOST_TOKEN, URL_SECRET) if it in said]
        world.need("no secret is shown", not secrets, node)
    world.need("no node stops by itself", not world.crashes, world.crashes)


async def watch_own_delay(world):
    """A checker that lacks CPU falls behind its streams, which would look like missing blocks."""
    while True:
        due = now() + 0.1
        await sleep(0.1)
        world.counts[BEHIND] += (now() - due + 0.1) * (now() > due + 0.02)


async def case(net):
    world = World(net.folder, OLD_BINARY)
    world.say(f"seed {world.seed}, {world.mode}, {world.ms_before} then {world.ms_after} ms")
    hosted = world.voters + world.pair[1:]
    tasks = [asyncio.ensure_future(chain.host(world, node)) for node in hosted]
    await world.start(world.nodes)
    first, calm_at = world.tip() + 2, now() + opt("seconds", 60)
    users = start_consumers(world, first)
    calls = [requests.fetch, requests.history, requests.chain] * 2 + [requests.bad_calls]
    clients = [
        watch_own_delay(world),
        chain.forge(world),
        requests.ask(world, [requests.status], 0.03),
        *(requests.ask(world, calls, 0.2) for _ in range(4)),
        *(read_entries(world, node) for node in world.nodes),
        *(reread(world, node, first, users) for node in world.nodes),
    ]
    tasks += map(asyncio.ensure_future, clients)
    troubles = [] if CONTROL else [faults.disturb(world, it, calm_at) for it in ("one", "two")]
    await asyncio.gather(chain.lead(world, first, calm_at + 20), *troubles)
    if opt("spoil", 0):
        world.head.sha = world.head.parent.sha
    users += [Follower(world, f"{it} last", [it], first, "follow") for it in world.nodes]
    served = await settle(world, users)
    for task in tasks:
        if task.done():
            task.result()
        task.cancel()
    await check_the_rest(world, users, served)
    print("counts", json.dumps(dict(sorted(world.counts.items()))))
    for promise, count in sorted(world.applied.items()):
        broken = world.broken.get(promise, [])
        print(f"{'BROKEN' if broken else 'held':6} {len(broken):4} of {count:6}  {promise}")
        print(*(f"         {it}\n" for it in broken[:6]), sep="", end="")
    return bool(world.broken) != bool(opt("spoil", 0))


main(case)
