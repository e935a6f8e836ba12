"""Joins a follower's ranges into whole blocks, and gives each after its parent."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import keelway.v1.keelway_pb2 as messages
from keelway.client import Client
from keelway.follower import Follower
from keelway.inventory import Name

# What a chain's first block names as its parent.
NO_PARENT = bytes(32)


@dataclass(frozen=True)
class WholeBlock:
    slot: int
    id: bytes
    parent_slot: int
    parent_id: bytes
    data: bytes = field(repr=False)
    # Offsets in `data` at which a batch ends.
    batch_ends: list[int] = field(repr=False)


@dataclass(eq=False)
class Version:
    """A block that is begun, or that waits for its parent."""

    slot: int
    id: bytes = b""
    alpenglow_id: bytes = b""
    parent: Name = (0, NO_PARENT)
    # None once they are dropped for want of memory.
    parts: list[bytes] | None = field(default_factory=list)
    batch_ends: list[int] = field(default_factory=list)
    size: int = 0


class Blocks:
    """Iterate over it for each whole block from a slot on, once, and after its parent.

    A block needs no parent if it is a chain's first, or if its parent is below the lowest slot.
    It waits and fails over as a `Follower` does, and `on_event` gets all events but ranges.
    Blocks that are unfinished or lack their parent hold at most `memory_limit` bytes. Past that,
    their bytes are dropped, and the node is asked again when their turn comes.
    """

    def __init__(
        self,
        client: Client,
        from_slot: int | None,
        *,
        on_event: Callable[[messages.FollowEvent], None] = lambda _: None,
        memory_limit: int = 1 << 30,
    ) -> None:
        self._follower = Follower(client, from_slot)
        self._on_event, self._free_bytes = on_event, memory_limit
        self._lowest_slot = 0
        self._begun: dict[int, Version] = {}
        self._by_parent: dict[Name, list[Version]] = {}
        self._ready: deque[Version] = deque()
        # The `id` of each block, by either of its ids.
        self._given: dict[Name, bytes] = {}
        # The versions that hold bytes. The first has gone longest without a range.
        self._holding: dict[Version, None] = {}

    def forget_below(self, slot: int) -> None:
        """Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries."""
        if slot <= self._lowest_slot:
            return
        self._lowest_slot = slot
        self._follower.forget_below(slot)
        self._given = {name: id for name, id in self._given.items() if name[0] >= slot}
        for passed in [at for at in self._begun if at < slot]:
            self._drop_bytes(self._begun.pop(passed))
        for parent in [name for name in self._by_parent if name[0] < slot]:
            self._ready += self._by_parent.pop(parent)

    def __iter__(self) -> Iterator[WholeBlock]:
        yield from self._give_ready()
        for event in self._follower:
            self.forget_below(self._follower.inventory.lowest_slot or 0)
            self._take(event)
            yield from self._give_ready()

    def _take(self, event: messages.FollowEvent) -> None:
        if event.HasField("range"):
            return self._add(event.range)
        if event.HasField("block"):
            block = event.block
            version = self._begun.pop(block.slot)
            version.id, version.parent = block.id, (block.parent_slot, block.parent_id)
            version.alpenglow_id = block.alpenglow.id
            # With an Alpenglow header, `parent_id` is only the node's guess.
            parent = block.parent_slot, block.alpenglow.parent_id or block.parent_id
            if parent in self._given:
                version.parent = block.parent_slot, self._given[parent]
                self._ready.append(version)
            elif parent[1] == NO_PARENT or block.parent_slot < self._lowest_slot:
                self._ready.append(version)
            else:
                self._by_parent.setdefault(parent, []).append(version)
        elif event.HasField("abandoned") and event.abandoned.slot in self._begun:
            self._drop_bytes(self._begun.pop(event.abandoned.slot))
        self._on_event(event)

    def _add(self, part: messages.Range) -> None:
        version = self._begun.get(part.slot) or Version(part.slot)
        self._begun[part.slot] = version
        if version.parts is None:
            return
        # Each read of the field copies it.
        data = part.data
        version.parts.append(data)
        version.batch_ends += [version.size + end for end in part.batch_ends]
        version.size += len(data)
        self._free_bytes -= len(data)
        self._holding.pop(version, None)
        while self._free_bytes < 0 and self._holding:
            self._drop_bytes(next(iter(self._holding)))
        self._holding[version] = None

    def _drop_bytes(self, version: Version) -> None:
        self._holding.pop(version, None)
        self._free_bytes += version.size
        version.parts, version.batch_ends, version.size = None, [], 0

    def _give_ready(self) -> Iterator[WholeBlock]:
        while self._ready:
            version = self._ready.popleft()
            name, parts, batch_ends = (version.slot, version.id), version.parts, version.batch_ends
            self._drop_bytes(version)
            if version.slot < self._lowest_slot:
                continue
            if parts is None:
                self._follower.ask_again(*name)
                continue
            for id in filter(None, (version.id, version.alpenglow_id)):
                self._given[version.slot, id] = version.id
                for child in self._by_parent.pop((version.slot, id), []):
                    child.parent = name
                    self._ready.append(child)
            yield WholeBlock(*name, *version.parent, b"".join(parts), batch_ends)
