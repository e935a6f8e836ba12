"""Members move and spares take over while others restart, and each start's readiness is checked.
In the folder above, run:

    PYTHONPATH=. python3 tools/record_takeovers.py KEELWAY [seed=1] [rounds=6] [nodes=N] [list=1]

In each round some members change machines. Then the rest stop, miss blocks, and start again:
at once, behind a partition, or after the first have changed machines once more.
Some rounds end with a restart of all. With list=0, members join through entrypoints.
It prints how often each promise was put to the test, and exits 1 if one was broken.
"""

import asyncio
import collections
import random
import signal

from rigs.basics import now, opt, sleep, within
from rigs.blocks import Key, flat
from rigs.cluster import Node, light, main
from rigs.commands import gets_role, served, why_not_ready
from rigs.joining import Epochs, cluster

applied, broken = collections.Counter(), collections.defaultdict(list)


def need(promise, holds, *details):
    applied[promise] += 1
    if not holds:
        broken[promise].append(details)
    return holds


class Member:
    """A key, the node that acts for it, and the other node of its pair."""

    def __init__(self, net, node):
        self.net, self.key, self.node, self.vanished = net, node.key, node, []
        self.other = Node(net, f"{node}s", primary=node.key.text)
        node.flags["spares"] = self.other.key.text

    def __repr__(self):
        return self.node.name

    async def change_machines(self, rng):
        net, how = self.net, rng.choice(["move", "move and vanish", "takeover", "failover"])
        net.say(how, self)
        applied[f"({how})"] += 1
        if how.startswith("move"):
            await self.node.stop()
            self.vanished += [self.node.host] * ("vanish" in how)
            if self.vanished:
                net.rules(self.other.name, f"ip daddr {{{','.join(self.vanished)}}} drop")
            self.node.host = net.new_address()
            await self.node.start()
        else:
            if not self.other.up:
                await self.other.start()
            if not await within(self.other.ready, 20):
                return net.say("no takeover:", self.other, await why_not_ready(self.other))
            if how == "failover":
                await self.node.stop()
            need("a ready spare takes over", await self.other.set_identity(self.key), self.other)
            self.node, self.other = self.other, self.node
        holds = await within(self.node.ready, 40) and await gets_role(self.node, "member", 10)
        need("the new node becomes the member", holds, self, await why_not_ready(self.node))


async def lead(net, member, count):
    slots = []
    while len(slots) < count:
        await net.at(slot := net.tip() + 1)
        if net.leader[slot] is member.key:
            assert await member.node.submit(flat(net.block(slot, sets=1, k=4)), 20)
            slots.append(slot)
    await within(lambda: has_logged(member.node, slots), 10)
    return slots


async def has_logged(node, slots):
    return (await served(node, slots))[0] == slots


async def check_start(net, node, slots, way):
    began = now()
    holds = await within(node.ready, 45)
    if need("a starter gets ready", holds, node, way, await why_not_ready(node), net.tip()):
        net.say(node, f"is ready after {now() - began:.1f} s")
        got, why = await served(node, slots)
        need("a ready node gives the blocks that it missed", got == slots, node, way, got, why)


async def one_round(net, members, rng):
    # Over a third of the members hold the new blocks, so no starter may do without them.
    holders = rng.sample(members, rng.randint(len(members) // 3 + 1, len(members) - 1))
    starters = [it for it in members if it not in holders]
    for member in holders:
        await member.change_machines(rng)
    # Peers have 2 s to follow, and then store what they learned.
    await sleep(4)
    # A member can't change machines while its only peer is down.
    way = rng.choice(["plain", "cut", "cut", "stale" if holders[1:] else "plain"])
    again = [it.node for it in starters] + [it.other for it in holders if rng.random() < 0.7]
    if way == "stale":
        again = again[: len(starters)]
    for node in again + [it.other for it in members if way != "stale" or it in starters]:
        await node.stop(rng.choice([signal.SIGKILL, signal.SIGTERM]))
    if way == "stale":
        await holders[0].change_machines(rng)
    slots = await lead(net, holders[0], 2)
    net.say(way, "start of", again, "while", holders, "hold", slots)
    applied[f"(starts: {way})"] += 1
    if way == "cut":
        net.cut(again, [it.node for it in holders])
    await asyncio.gather(*(it.start() for it in again))
    if way == "cut":
        await sleep(rng.choice([3, 3, 18]))
        for member in starters:
            holds = not await member.node.ready()
            need("no starter is ready while over a third is silent", holds, member, net.tip())
        net.heal()
    await asyncio.gather(*(check_start(net, it.node, slots, way) for it in starters))
    for member in members:
        if not member.other.up:
            await member.other.start()
    if rng.random() < 0.4:
        net.say("restart of all")
        applied["(starts: all)"] += 1
        await asyncio.gather(*(it.stop() for it in net.nodes))
        await asyncio.gather(*(it.start() for it in net.nodes))
        await asyncio.gather(*(check_start(net, it.node, [], "all") for it in members))
    for member in members:

        async def has_one_member(it=member):
            return await it.node.role() == "member" != await it.other.role()

        need("only the last takeover is the member", await within(has_one_member, 20), member)


async def case(net):
    light(net)
    rng = random.Random(opt("seed", 1))
    count = opt("nodes", rng.choice([2, 3, 4, 4, 5]))
    nodes = net.members(count) if opt("list", 1) else cluster(net, count)
    members = [Member(net, it) for it in nodes]
    net.schedule(lambda slot: members[slot % count].key)
    if not opt("list", 1):
        # Half of the stake runs no node, and so must not count as silent.
        stakes = {it.key: 100 for it in members} | {Key("absent"): 100 * count}
        Epochs(net, 1400, lambda _: stakes, turn=1)
        for member in members:
            entrypoints = sorted({f"{it.host}:8002" for it in (member.node, *nodes[:2])})
            key = member.other.key.write(member.other.folder / "key.json")
            member.other.flags |= dict(identity=key, entrypoint=entrypoints)
    await net.start(net.nodes)
    # The first node is its own entrypoint, so after a move it has only the records that it stored.
    await sleep(4)
    for _ in range(opt("rounds", 6)):
        await one_round(net, members, rng)
        if broken:
            break
    for node in net.nodes:
        await node.stop(signal.SIGTERM)
    need("no node stops by itself", not net.crashes, net.crashes)
    for promise, count in sorted(applied.items()):
        print(f"{'BROKEN' if promise in broken else 'held':6} {count:7}  {promise}")
        print(*(f"         {it}\n" for it in broken.get(promise, [])[:6]), sep="", end="")
    return bool(broken)


main(case)
