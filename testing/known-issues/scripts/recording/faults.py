"""Faults, drawn by the seed. Two run at once, and a quiet time follows some."""

import contextlib
import signal

from recording.world import Spell
from rigs.basics import now, opt, sleep, within

KINDS = "kill,kill,stop,pause,wipe,old,move,cut,split,no_udp,rpc,all,failover,failover"


@contextlib.contextmanager
def spell(world, kind, nodes):
    spells = [Spell(kind, node, now()) for node in nodes]
    world.spells += spells
    world.counts[f"faults: {kind}"] += 1
    world.say(kind, nodes)
    yield
    world.say(kind, nodes, "is over")
    for it in spells:
        it.ended = now()


async def restart(world, kind, nodes, seconds):
    for node in nodes:
        await node.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
    await sleep(seconds)
    for node in nodes:
        if kind == "wipe":
            node.wipe()
        elif kind == "old" and node.backup.exists():
            node.roll_back()
        elif not node.backup.exists():
            node.back_up()
        if kind == "move":
            node.host = world.new_address()
        # A rolling upgrade, which leaves one node behind.
        node.is_old &= kind != "stop" or node is world.voters[-1]
        world.need("a node starts on any disk", await node.start(), node, kind)
    await within(lambda: all(not it.unanswered_since for it in nodes), 5)


async def cause(world, kind, nodes, rng, table):
    seconds, others = rng.choice([0.3, 1, 3, 8]), [it for it in world.nodes if it not in nodes]
    if kind == "pause":
        nodes[0].pause()
        await sleep(seconds)
        nodes[0].resume()
    elif kind in ("cut", "split", "no_udp"):
        if kind == "no_udp":
            world.rules(table, f"ip daddr {nodes[0].host} ip protocol udp drop")
        else:
            world.cut(nodes, others, table)
        await sleep(seconds + 2)
        world.heal(table)
    elif kind == "failover":
        primary = world.pair[0]
        if await nodes[0].set_identity(primary.acting_key):
            nodes[0].flags["identity"] = primary.flags["identity"]
            world.counts["takeovers"] += 1
        await sleep(2)
    elif kind == "rpc":
        for rpc in world.rpcs:
            rpc.is_down, rpc.error = rng.choice([(True, 0), (False, -40), (False, -400)])
        await sleep(seconds + 4)
        for rpc in world.rpcs:
            rpc.is_down, rpc.error = False, 0
    else:
        await restart(world, kind, nodes, seconds)


async def disturb(world, table, ends_at):
    rng = world.random(table)
    while now() < ends_at:
        await sleep(0.2)
        kind = rng.choice(opt("only", KINDS).split(","))
        busy = [it.node for it in world.troubles(now(), now())]
        # A named upstream is not followed to a new address.
        fit = dict(move=world.voters[2:], old=[it for it in world.nodes if it.backup.exists()])
        fit["failover"] = world.pair
        free = [it for it in fit.get(kind, world.nodes) if it not in busy]
        count = dict(split=3, all=len(free)).get(kind, 1)
        if not 0 < count <= len(free) or kind == "rpc" and not world.rpcs:
            continue
        nodes = rng.sample(free, count)
        with spell(world, kind, [None] if kind == "rpc" else nodes):
            await cause(world, kind, nodes, rng, table)
        await sleep(rng.choice([0, 0, 1, 6]))
