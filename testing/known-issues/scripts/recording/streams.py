"""Stock clients of the three streams. `Recorder` holds each event against what was signed."""

import asyncio
import base64
import hashlib
import random
from collections import Counter

from recording.stubs import Connection, Failure, cause_of, entries_pb, pb
from recording.world import READ_TOKEN
from rigs.basics import now, opt, sleep
from rigs.records import Recorder


def sha(data):
    return hashlib.sha256(data).hexdigest()


def note_answer(world, node):
    """At a node's first answer since its start, it must have what all its sources had then."""
    since, answered, disk = node.unanswered_since, now(), node.disk
    node.unanswered_since = None
    if not since or any(it.node is not node for it in world.troubles(since, answered)):
        return
    logs = [it.disk.logged_at for it in world.sources_of(node)]
    lowest = world.tip() - (world.window or 150) + 5
    owed = [
        it for it in logs[0] if it[0] > lowest and all(log.get(it, since) < since for log in logs)
    ]

    def check():
        for name in filter(lambda it: world.is_honest(it[0]) and it in disk.logged_at, owed):
            late_by = disk.logged_at[name] - answered
            world.need("a node catches up before it answers", late_by < 0, node, name[0], late_by)

    world.later.append(check)


class Stock(Recorder):
    """Calls again after any failure. With several nodes, it also changes node every few seconds."""

    def __init__(self, world, name, nodes, lowest, *words):
        self.lowest, self.hashes, self.last_range = lowest, {}, {}
        super().__init__(world, name, nodes, *words)

    async def read(self):
        while True:
            await sleep(0.05)
            node = random.choice(self.nodes)
            if not node.process:
                continue
            is_remote = "remote" in self.words
            try:
                async with Connection(node, READ_TOKEN if is_remote else None) as api:
                    await self.call(node, api, random.uniform(0.05, 3) if self.nodes[1:] else None)
            except Failure as failure:
                cause_of(node, self.words[0], failure)

    async def stop(self):
        if self.task.done() and not self.task.cancelled():
            self.task.result()
        self.task.cancel()
        await asyncio.wait([self.task])

    def take(self, node, message):
        """Notes an event in the form that the commands print."""
        kind = message.WhichOneof("kind")
        body = getattr(message, kind)
        event = {it.name: getattr(body, it.name) for it in body.DESCRIPTOR.fields}
        if kind == "range":
            data = event.pop("data")
            if not body.start:
                self.hashes[body.slot] = hashlib.sha256()
            self.hashes.setdefault(body.slot, hashlib.sha256()).update(data)
            event |= dict(sha256=sha(data), batch_ends=list(body.batch_ends))
            self.last_range[body.slot] = body.end, body.root
            self.net.need(
                "a range names its batch's end", event["batch_ends"] == [len(data)], event
            )
        elif kind == "block":
            event["sha256"] = self.hashes.pop(body.slot, hashlib.sha256()).hexdigest()
        elif kind == "conflict":
            event["proof"] = [base64.b64encode(it).decode() for it in body.proof]
        event = {k: v.hex() if isinstance(v, bytes) else v for k, v in event.items()}
        event |= dict(event=kind, at=now(), node=node.name, seq=getattr(message, "seq", 0))
        if event.get("proof"):
            self.net.proofs[body.slot, body.kind, node.name] = event
        if kind in ("block", "late") and (signed := self.net.signed_as(body.slot, event["id"])):
            parent = signed.parent
            holds = not parent or (parent.slot, parent.id) == (body.parent_slot, event["parent_id"])
            self.net.need("a block names its parent", holds, self.name, event)
        self.note(event)
        return event


class Subscriber(Stock):
    """Also notes what each disk holds, which the other checks go by."""

    cursor = None

    async def call(self, node, api, seconds):
        start = dict(cursor=self.cursor) if self.cursor else dict(from_slot=self.lowest)
        request, seq = pb.SubscribeRequest(**start, gap_if_too_old=True), 0
        disk = node.disk
        async for batch in api.Subscribe(request, timeout=seconds):
            disk.first_slot = min(disk.first_slot, self.net.tip() - (self.net.window or 150) + 5)
            for message in batch.events:
                event = self.take(node, message)
                if message.seq:
                    self.net.need("numbers rise in a call", message.seq > seq, self.name, event)
                    self.note_logged(disk, event, message.unix_us / 1e6)
                    seq = message.seq
            self.cursor = batch.cursor

    def note_logged(self, disk, event, logged_at):
        meaning = [logged_at, *map(event.get, ("slot", "start", "root", "id"))]
        before = disk.numbered.setdefault(event["seq"], meaning)
        self.net.need("an event reads the same after a crash", before == meaning, before, event)
        disk.last_seq = max(disk.last_seq, event["seq"])
        if event["event"] in ("block", "late"):
            disk.logged_at.setdefault((event["slot"], event["id"]), logged_at)
        elif event["event"] == "conflict":
            disk.conflicted.add(event["slot"])


class Follower(Stock):
    def request(self):
        if "rooting" in self.words:
            # A validator's root never passes a block that it still lacks.
            lacking = (s for s, made in self.net.versions.items() if made and not self.has(made[0]))
            on_chain = (s for s in lacking if self.net.versions[s][0].fate != "unfinished")
            lowest = min((s for s in on_chain if self.net.is_honest(s)), default=self.net.tip())
            self.lowest = max(self.lowest, min(lowest, self.net.tip() - 30))
        blocks = [
            pb.Block(
                slot=it["slot"],
                id=bytes.fromhex(it["id"]),
                parent_slot=it["parent_slot"],
                parent_id=bytes.fromhex(it["parent_id"]),
            )
            for it in self.blocks.values()
        ]
        begun = [
            pb.BegunVersion(slot=slot, next_index=end, last_root=root)
            for slot, (end, root) in self.last_range.items()
            if slot in self.begun
        ]
        conflicts = [pb.Conflict(slot=slot, kind=kind) for slot, kind in self.conflicts()]
        lists = dict(blocks=blocks, begun=begun, conflicts=conflicts)
        return pb.FollowRequest(from_slot=self.lowest, early="early" in self.words, **lists)

    def conflicts(self):
        return [(it["slot"], it["kind"]) for it in self.events if it["event"] == "conflict"]

    async def call(self, node, api, seconds):
        disk = node.disk
        async for batch in api.Follow(self.request(), timeout=seconds):
            note_answer(self.net, node)
            for message in batch.events:
                self.judge(self.take(node, message), node, disk)

    def judge(self, event, node, disk):
        world, kind, slot = self.net, event["event"], event.get("slot")
        if kind in ("range", "block", "missing"):
            world.need("Follow gives nothing below its lowest slot", slot >= self.lowest, event)
        if kind == "missing":
            holds = world.signed_as(slot, event["id"]) and (slot, event["id"]) not in self.blocks
            world.need("missing names a block that is lacking", holds, self.name, event)
        if kind == "conflict":
            holds = self.conflicts().count((slot, event["kind"])) == 1 and event["proof"]
            world.need("Follow gives a conflict once, with its proof", holds, self.name, slot)
        # With a lagging tip, an ancestor may be ahead of the window.
        may_be_unlogged = "remote" in self.words or not world.is_honest(slot) or opt("lag", 0)
        if kind == "block" and not may_be_unlogged and slot > world.tip() - (world.window or 150):

            def check():
                if disk is node.disk:
                    holds = disk.logged_at.get((slot, event["id"]), now()) <= event["at"]
                    world.need("Follow's block is logged first", holds, self.name, event)

            world.later.append(check)


async def read_entries(world, node):
    while True:
        await sleep(0.1)
        given = {}
        try:
            async with Connection(node, entries=True) as api:
                async for entry in api.SubscribeEntries(entries_pb.SubscribeEntriesRequest()):
                    had = given.setdefault(entry.slot, Counter())
                    had[sha(entry.entries)] += 1
                    versions = world.versions[entry.slot]
                    holds = any(had <= Counter(one.sha for one in it.sets) for it in versions)
                    world.need(
                        "entries are one version's batches, each once", holds, node, entry.slot
                    )
        except Failure as failure:
            cause_of(node, "SubscribeEntries", failure)
