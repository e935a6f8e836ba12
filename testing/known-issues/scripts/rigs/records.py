"""Records what consumers print, and checks it against what the leaders signed."""

import asyncio
import collections
import json
import signal
import subprocess

from rigs.basics import now


class Recorder:
    """One run of `tail` or `follow`, which resumes and fails over by itself."""

    def __init__(self, net, name, nodes, *words):
        self.net, self.name, self.words, self.nodes = net, name, words, nodes
        self.events, self.faults, self.process = [], [], None
        self.begun, self.blocks, self.late, self.ended = {}, {}, {}, {}
        self.counts = collections.Counter()
        self.task = asyncio.ensure_future(self.read())

    async def read(self):
        errors = self.net.folder / f"errors-{self.name}"
        places = [word for node in self.nodes for word in ("--data-dir", node.data)]
        self.process = await asyncio.create_subprocess_exec(
            *map(str, [self.net.binary, *self.words, *places, "--json"]),
            stdout=subprocess.PIPE,
            stderr=errors.open("a"),
            limit=1 << 22,
        )
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            self.note(json.loads(line) | {"at": now()})
        if await self.process.wait() != -signal.SIGKILL:
            self.faults.append(f"it ended: {errors.read_text()[-300:]}")

    async def stop(self):
        if self.process and self.process.returncode is None:
            self.process.kill()
        await self.task

    def note(self, event):
        kind, slot = event["event"], event.get("slot")
        event.pop("cursor", None)
        self.events.append(event)
        self.counts[" ".join(filter(None, [kind, event.get("reason"), event.get("kind")]))] += 1
        fault = getattr(self, "note_" + kind, lambda *_: None)(slot, event)
        if fault:
            self.faults.append(f"{fault}: {event}"[:300])

    def possible(self, slot):
        """Its versions, and any blocks that Solana's rules let a node make of their sets."""
        return self.net.versions[slot] + getattr(self.net, "splices", {}).get(slot, [])

    def note_range(self, slot, event):
        roots = self.begun.setdefault(slot, [])
        roots.append(event["root"])
        signed = self.possible(slot)
        same = [it for it in signed if [one.root for one in it.sets[: len(roots)]] == roots]
        if not same:
            return "a repeat, a splice or bytes that nobody signed"
        if same[0].sets[len(roots) - 1].sha != event["sha256"]:
            return "wrong bytes"
        if self.words[0] == "tail" and "--fill" not in self.words and slot in self.ended:
            return "a range after the slot's end"
        if all((slot, it.id) in self.blocks for it in self.net.versions[slot]):
            return "a range of a block that it has"

    def note_block(self, slot, event):
        roots, name = self.begun.pop(slot, []), (slot, event["id"])
        is_repeat = name in self.blocks
        self.blocks[name], self.ended[slot] = event, "block"
        signed = [it for it in self.possible(slot) if it.id == event["id"]]
        if not signed or [one.root for one in signed[0].sets] != roots:
            return "a block that its ranges don't make up"
        if event.get("sha256") != signed[0].sha:
            return "wrong bytes"
        return is_repeat and "a block again"

    def note_abandoned(self, slot, event):
        before, self.ended[slot] = self.ended.get(slot), event["reason"]
        if not self.begun.pop(slot, None) and self.words[0] == "follow":
            return "nothing was begun"
        return before and self.words[0] == "tail" and "--fill" not in self.words and "a second end"

    def note_late(self, slot, event):
        name = slot, event["id"]
        is_repeat = (name in self.blocks or name in self.late) and not event.get("maybe_had")
        self.late[name] = event
        return is_repeat and "--fill" not in self.words and "late for a block that it has"

    def note_conflict(self, slot, event):
        suspects = [slot]
        if event["kind"] == "parent_root":
            # An honest child names one of a liar's versions, and the node may have the other.
            suspects += [it.parent.slot for it in self.net.versions[slot] if it.parent]
        is_lie = any(len(self.net.versions.get(it, [])) > 1 for it in suspects)
        return not is_lie and "an honest leader is blamed"

    def has(self, block):
        name = block.slot, block.id
        return name in self.blocks or name in self.late and "--fill" not in self.words

    def numbered(self):
        """What each `seq` stands for. A `block` is `late` for one who has lost its slot."""
        keys = "slot", "start", "root", "id"
        return [(e["seq"], [e.get(key) for key in keys]) for e in self.events if e.get("seq")]

    def story(self, slot):
        return [
            (e.get("seq"), e["event"], e.get("start", e.get("reason", e.get("kind"))))
            for e in self.events
            if e.get("slot") == slot or e.get("first_slot", 1) <= slot <= e.get("last_slot", 0)
        ]
