"""Clients that run as processes, and what they print."""

import asyncio
import json
import subprocess

from rigs.basics import now
from rigs.cluster import brief


class Program:
    """`lines` has its standard output, as JSON or as words, and `errors()` its standard error."""

    def __init__(self, net, name, *words):
        self.lines, self.path, self.process, self.code = (
            [],
            net.folder / f"{name}.errors",
            None,
            None,
        )
        self.task = asyncio.ensure_future(self.read(words))

    async def read(self, words):
        self.process = await asyncio.create_subprocess_exec(
            *map(str, words), stdout=subprocess.PIPE, stderr=self.path.open("a"), limit=1 << 22
        )
        while (line := await self.process.stdout.readline()).endswith(b"\n"):
            is_json = line.startswith(b"{")
            self.lines.append(
                json.loads(line) | {"at": now()} if is_json else line.decode().split()
            )
        self.code = await self.process.wait()

    def stop(self):
        if self.process and self.process.returncode is None:
            self.process.kill()

    def errors(self):
        return self.path.read_text().strip()

    def blocks(self):
        return {(e["slot"], bytes.fromhex(e["id"])) for e in self.lines if e["event"] == "block"}


class Reader(Program):
    """One run of `tail` or `follow`, which resumes by itself."""

    def __init__(self, node, *words):
        super().__init__(
            node.net, f"{node}-readers", node.net.binary, *words, "--data-dir", node.data, "--json"
        )
        self.name, self.events = " ".join(map(str, words)), self.lines
        self.endings = ["block"] + ["late"] * (words[0] == "tail" and "--fill" not in words)

    def of(self, slot, *kinds):
        return [
            e for e in self.events if e.get("slot") == slot and (not kinds or e["event"] in kinds)
        ]

    def has(self, block):
        return any(e["id"] == block.id for e in self.of(block.slot, *self.endings))

    def story(self, slot):
        return f"{self.name}: {story(self, slot)}"


def story(consumer, slot):
    """A consumer's last events of one slot."""
    events = [
        e
        for e in consumer.events
        if e.get("slot") == slot or e.get("first_slot", 1) <= slot <= e.get("last_slot", 0)
    ]
    return ", ".join(brief(events[-10:])) or "nothing"
