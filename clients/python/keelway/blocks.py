"""Joins a follower's ranges into whole blocks, and gives each after its parent."""

from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import keelway.v1.keelway_pb2 as messages
from keelway.client import Client
from keelway.follower import Follower
from keelway.inventory import pop_slots

# What a chain's first block names as its parent.
NO_PARENT = bytes(32)
# An `int` and its place in a list.
BATCH_END_BYTES = 40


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
    parent_slot: int = 0
    parent_id: bytes = NO_PARENT
    # As consensus has it. With an Alpenglow header, `parent_id` is only the node's guess.
    named_parent_id: bytes = NO_PARENT
    # None once they are dropped for want of memory.
    parts: list[bytes] | None = field(default_factory=list)
    batch_ends: list[int] = field(default_factory=list)
    size: int = 0

    def is_child_of(self, id: bytes, alpenglow_id: bytes) -> bool:
        """That guess counts only for a parent that came without an Alpenglow id."""
        is_named = self.named_parent_id in (id, alpenglow_id)
        return is_named or (not alpenglow_id and self.parent_id == id)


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
        from_slot: int | None = None,
        *,
        on_event: Callable[[messages.FollowEvent], None] = lambda _: None,
        memory_limit: int = 1 << 30,
    ) -> None:
        self._follower = Follower(client, from_slot)
        # New blocks would only wait here for the old ones, and then come in a rush for one seat.
        self._follower.inventory.wants_oldest_first = True
        self._on_event, self._free_bytes = on_event, memory_limit
        self._lowest_slot = 0
        self._begun: dict[int, Version] = {}
        # By their parent's slot.
        self._waiting: dict[int, list[Version]] = {}
        self._ready: deque[Version] = deque()
        # By slot: each block's id and Alpenglow id.
        self._given: dict[int, list[tuple[bytes, bytes]]] = {}
        # The versions that hold bytes. The first has gone longest without a range.
        self._holding: dict[Version, None] = {}

    def forget_below(self, slot: int) -> None:
        """Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries."""
        if slot <= self._lowest_slot:
            return
        passed, self._lowest_slot = range(self._lowest_slot, slot), slot
        self._follower.forget_below(slot)
        pop_slots(self._given, passed)
        for version in pop_slots(self._begun, passed):
            self._drop_bytes(version)
        for children in pop_slots(self._waiting, passed):
            self._ready += children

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
            self._finish(event.block)
        elif event.HasField("far_parent"):
            self._relink(event.far_parent)
        elif event.HasField("abandoned") and event.abandoned.slot in self._begun:
            self._drop_bytes(self._begun.pop(event.abandoned.slot))
        self._on_event(event)

    def _finish(self, block: messages.Block) -> None:
        version = self._begun.pop(block.slot)
        version.id, version.alpenglow_id = block.id, block.alpenglow.id
        version.parent_slot, version.parent_id = block.parent_slot, block.parent_id
        version.named_parent_id = block.alpenglow.parent_id or block.parent_id
        self._place(version)

    def _relink(self, parent: messages.FarParent) -> None:
        for version in self._waiting.pop(parent.slot, []):
            if version.named_parent_id == parent.id:
                version.parent_slot = parent.true_slot
            self._place(version)

    def _place(self, version: Version) -> None:
        is_first = version.named_parent_id == NO_PARENT or version.parent_slot >= version.slot
        given = self._given.get(version.parent_slot, [])
        if parent := next((it for it in given if version.is_child_of(*it)), None):
            version.parent_id = parent[0]
        if parent or is_first or version.parent_slot < self._lowest_slot:
            self._ready.append(version)
        else:
            self._waiting.setdefault(version.parent_slot, []).append(version)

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
        self._free_bytes -= len(data) + BATCH_END_BYTES * len(part.batch_ends)
        self._holding.pop(version, None)
        while self._free_bytes < 0 and self._holding:
            self._drop_bytes(next(iter(self._holding)))
        self._holding[version] = None

    def _drop_bytes(self, version: Version) -> None:
        self._holding.pop(version, None)
        self._free_bytes += version.size + BATCH_END_BYTES * len(version.batch_ends)
        version.parts, version.batch_ends, version.size = None, [], 0

    def _give_ready(self) -> Iterator[WholeBlock]:
        while self._ready:
            version = self._ready.popleft()
            parts, batch_ends = version.parts, version.batch_ends
            self._drop_bytes(version)
            if version.slot < self._lowest_slot:
                continue
            if parts is None:
                self._ask_again(version)
                continue
            self._given.setdefault(version.slot, []).append((version.id, version.alpenglow_id))
            for child in self._children(version):
                self._waiting[version.slot].remove(child)
                child.parent_id = version.id
                self._ready.append(child)
            parent = version.parent_slot, version.parent_id
            yield WholeBlock(version.slot, version.id, *parent, b"".join(parts), batch_ends)

    def _children(self, parent: Version) -> list[Version]:
        waiting = self._waiting.get(parent.slot, [])
        return [it for it in waiting if it.is_child_of(parent.id, parent.alpenglow_id)]

    def _ask_again(self, version: Version) -> None:
        """For a block that has lost its bytes, and at once for its descendants that have too."""
        self._follower.ask_again(version.slot, version.id)
        descendants = self._children(version)
        while descendants:
            it = descendants.pop()
            descendants += self._children(it)
            if it.parts is None:
                self._waiting[it.parent_slot].remove(it)
                self._follower.ask_again(it.slot, it.id)
