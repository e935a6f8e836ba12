"""One member and one spare run this build, and three members the last release. subject=old has it
the other way round. So whatever the member or the spare gets has crossed from one version to the
other. Each step shuts the ways that could hide a broken one, as repair would hide a broken relay.

subject=upgrade starts all five on the last release, and upgrades one at a time while blocks keep
coming. Then one member goes back. Each node has a consumer of either version.

Exit 1 if a step does not end, or a consumer gets anything but each signed block, once and in order.
control=1 has this build on every node, except with subject=upgrade.
"""

import asyncio
import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, flat
from rigs.builds import LAST_RELEASE, release
from rigs.chains import send
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import has_role, run
from rigs.overrides import Own, run_as

OLD = release(LAST_RELEASE)
WINDOW = 25
PATIENCE_S = 40
# A node on an empty disk gives a `gap` for old slots that were skipped.
HARMLESS = "restart", "drop", "gap"
SIGNED_FIELDS = {"range": ["root", "sha256"], "block": ["id"]}


class Broken(Exception):
    pass


class Cluster:
    def __init__(self, net):
        light(net)
        net.flags["window_behind"] = WINDOW
        self.subject, *self.others = members = net.members(4)
        self.primary = self.others[0]
        self.spare = Node(net, "spare", primary=self.primary.key.text)
        self.primary.flags["spares"] = self.spare.key.text
        net.schedule(lambda slot: members[slot % 4].key)
        old = [self.subject, self.spare] if opt("subject", "new") == "old" else self.others
        for node in [] if CONTROL else old:
            run_as(node, OLD)
        self.net, self.members, self.disputed = net, {it.key: it for it in members}, None

    async def expect(self, what, holds):
        if not await within(holds, PATIENCE_S):
            raise Broken(f"this never happened: {what}")
        self.net.say(what)

    async def expect_blocks(self, how):
        tails = [it for it in self.net.consumers if it.node.up]
        await self.expect(
            f"all have the blocks {how}",
            lambda: all(self.net.signed.keys() <= it.blocks.keys() for it in tails),
        )

    async def expect_moves(self, count):
        async def all_know():
            for node in self.members.values():
                _, lines, _ = await node.command("status")
                member = lines[0]["member"] if lines else {}
                if (member.get("role"), member.get("moved_members", 0)) != ("member", count):
                    return False
            return True

        await self.expect(f"each member knows of {count} moves", all_know)

    async def next_slot(self):
        slot = self.net.tip() + 1
        await until(lambda: self.net.tip() >= slot, PATIENCE_S)
        return slot

    async def lead(self):
        """Has each running member lead a slot."""
        waiting = {key for key, node in self.members.items() if node.up}
        while waiting:
            slot = await self.next_slot()
            if (key := self.net.leader[slot]) in waiting:
                waiting.remove(key)
                fragments = flat(self.net.block(slot, k=32))
                if not await self.members[key].submit(fragments, PATIENCE_S):
                    raise Broken(f"{self.members[key]} refused its own block")

    async def start(self):
        await self.net.start(self.net.nodes)
        self.tails = {node: Consumer(node) for node in self.net.nodes}
        await self.expect_moves(0)

    async def relay(self):
        await self.lead()
        await self.expect_blocks("with every way open")
        self.net.rules("shut", "meta l4proto tcp drop")
        await self.lead()
        await self.expect_blocks("by relay alone")
        self.net.heal("shut")

    async def repair(self):
        self.net.rules("shut", f"ip daddr {self.subject.host} meta l4proto udp drop")
        await self.lead()
        await self.expect_blocks("by repair alone")
        self.disputed = await self.next_slot()
        for _ in range(2):
            version = Block(self.net.leader[self.disputed], self.disputed, self.net.head, sets=1)
            send(self.net, version, [self.primary])
        events = self.tails[self.subject].events
        await self.expect("a proof comes", lambda: any(e["event"] == "conflict" for e in events))
        self.net.heal("shut")

    async def outage(self):
        await self.subject.stop()
        await self.lead()
        await self.net.at(self.net.tip() + WINDOW)
        await self.lead()
        await self.net.start([self.subject])
        await self.expect_blocks("after an outage of over a window")

    async def move(self):
        """The new machine has an empty disk, so History must get the old blocks from peers."""
        await self.subject.stop(signal.SIGTERM)
        self.subject.wipe()
        self.subject.host = self.net.new_address()
        await self.net.start([self.subject])
        await self.expect_moves(1)
        signed = [it for it in self.net.signed.values() if it.slot < self.disputed]
        code, lines, said = await self.subject.command("history", signed[0].slot, signed[-1].slot)
        if code != 0 or [it.get("sha256") for it in lines] != [it.sha for it in signed]:
            raise Broken(f"History exits {code} with {lines} {said}")

    async def fail_over(self):
        await self.primary.stop()
        if await self.spare.set_identity(self.primary.key) in (None, False):
            raise Broken("the spare refused to take over")
        self.members[self.primary.key] = self.spare
        await self.tails[self.primary].move(self.spare, forget=2)
        await self.expect_moves(2)
        await self.net.start([self.primary])
        await self.expect("the old primary gives way", lambda: has_role(self.primary, "spare"))
        Consumer(self.primary, name="returned")

    def check(self, tail):
        got = {}
        for event in tail.events:
            if event["event"] not in HARMLESS and event.get("slot") != self.disputed:
                kind = event["event"]
                facts = kind, *(event[name] for name in SIGNED_FIELDS.get(kind, []))
                got.setdefault(event.get("slot"), []).append(facts)
        for slot, block in self.net.signed.items():
            ranges = [("range", one.root, one.sha) for one in block.sets]
            if (events := got.pop(slot, None)) != [*ranges, ("block", block.id)]:
                raise Broken(f"{tail.name} got this for slot {slot}: {events}")
        if gaps := tail.gaps() & self.net.signed.keys():
            raise Broken(f"{tail.name} got a gap for {gaps}")
        if got or tail.exits:
            raise Broken(f"{tail.name} also got {got}, and its exits were {tail.exits}")


class Upgrade(Cluster):
    def __init__(self, net):
        super().__init__(net)
        del net.flags["window_behind"]
        self.turn, self.away = asyncio.Lock(), None

    async def start(self):
        for node in self.net.nodes:
            node.net = Own(self.net, OLD)
        await self.net.start(self.net.nodes)
        for node in self.net.nodes:
            Consumer(node, name=f"{node} old")
        # A consumer's program is chosen once its task runs.
        await self.lead()
        await self.expect_blocks("on the last release")
        for node in self.net.nodes:
            node.net = self.net
            Consumer(node)
        self.leading = asyncio.ensure_future(self.keep_leading())

    async def keep_leading(self):
        while True:
            node = self.members[self.net.leader[slot := await self.next_slot()]]
            async with self.turn:
                if node is self.away:
                    continue
                assert await node.submit(flat(self.net.block(slot, k=32)), PATIENCE_S)
                # A block that only its leader has would be lost with that node's log.
                tails = [it for it in self.net.consumers if it.node is not node]
                await until(
                    lambda slot=slot, tails=tails: any(slot in it.blocks for it in tails),
                    PATIENCE_S,
                )

    async def more_blocks(self):
        count = len(self.net.signed) + 4
        await self.expect("the chain goes on", lambda: len(self.net.signed) >= count)

    async def stop(self, node, how):
        async with self.turn:
            self.away = node
        await node.stop(how)
        await self.more_blocks()

    async def start_as(self, node, binary):
        await node.start(binary)
        await self.expect(f"{node} is ready on {binary}", node.ready)
        self.away = None
        await self.more_blocks()

    async def upgrade(self):
        for place, node in enumerate(self.net.nodes):
            await self.stop(node, signal.SIGKILL if place % 2 else signal.SIGTERM)
            await self.start_as(node, self.net.binary)

    async def roll_back(self):
        """The last release refuses the log, and works once this build has reset it."""
        node = self.subject
        await self.stop(node, signal.SIGTERM)
        refused = run(OLD, "log", "verify", "--data-dir", node.data)
        if refused.returncode == 0 or "format" not in refused.stdout + refused.stderr:
            raise Broken(f"the last release did not refuse the new log: {refused}")
        run(self.net.binary, "log", "reset", "--data-dir", node.data).check_returncode()
        await self.start_as(node, OLD)
        async with self.turn:
            self.leading.cancel()
        await self.expect_blocks("after the upgrades and a rollback")


async def case(net):
    if opt("subject", "new") == "upgrade":
        it = Upgrade(net)
        steps = it.start, it.upgrade, it.roll_back
    else:
        it = Cluster(net)
        steps = it.start, it.relay, it.repair, it.outage, it.move, it.relay, it.fail_over, it.relay
    try:
        for step in steps:
            await step()
        for tail in net.consumers:
            it.check(tail)
    except Broken as error:
        net.say(error, *(f"\n{tail.account(net.signed)}" for tail in net.consumers))
        return True
    return net.crashes


main(case)
