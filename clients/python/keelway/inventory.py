"""What a follower has, which is all that a node needs to go on from there."""

from typing import TypeVar

import keelway.v1.keelway_pb2 as messages

MOST_ENTRIES = 32_768
# A block's slot and id.
Name = tuple[int, bytes]
# A block's parent, and its Alpenglow id and the one that names its parent, which may be empty.
Links = tuple[int, bytes, bytes, bytes]
T = TypeVar("T")


def pop_slots(by_slot: dict[int, T], slots: range) -> list[T]:
    """Takes these slots out. A root that moves by one slot must not cost a pass over them all."""
    is_few = slots.stop - slots.start <= len(by_slot)
    passed = slots if is_few else sorted(it for it in by_slot if it in slots)
    return [by_slot.pop(it) for it in passed if it in by_slot]


class Inventory:
    """It keeps no messages, since each would keep its whole batch in memory."""

    def __init__(self, lowest_slot: int | None, is_early: bool) -> None:
        self.lowest_slot, self.is_early = lowest_slot, is_early
        # By slot and id.
        self._blocks: dict[int, dict[bytes, Links]] = {}
        # By slot: the next index and the last root.
        self._begun: dict[int, tuple[int, bytes]] = {}
        # The kinds, by slot.
        self._conflicts: dict[int, set[str]] = {}
        self._blocks_and_conflicts = 0
        self.read_to = messages.ReadMark()
        # Has each call give everything oldest first until it has caught up.
        self.wants_oldest_first = False

    def __len__(self) -> int:
        return self._blocks_and_conflicts + len(self._begun)

    def wants(self, slot: int) -> bool:
        return slot >= (self.lowest_slot or 0)

    def forget_below(self, slot: int) -> None:
        """Raises the lowest slot. It never goes down."""
        if self.lowest_slot is None or slot > self.lowest_slot:
            passed = range(self.lowest_slot or 0, slot)
            self.lowest_slot = max(slot, 0)
            pop_slots(self._begun, passed)
            self._blocks_and_conflicts -= sum(map(len, pop_slots(self._blocks, passed)))
            self._blocks_and_conflicts -= sum(map(len, pop_slots(self._conflicts, passed)))

    def forget_block(self, slot: int, id: bytes) -> None:
        """Takes a whole block off the list, so that the next call gives it again."""
        self._blocks_and_conflicts -= bool(self._blocks.get(slot, {}).pop(id, None))

    def middle_slot(self) -> int:
        """The slot that has about half of the entries below it."""
        return self.slot_above(len(self) // 2)

    def slot_above(self, entries: int) -> int:
        """The slot that has about so many entries below it."""
        slots = [slot for slot, blocks in self._blocks.items() for _ in blocks]
        slots += [slot for slot, kinds in self._conflicts.items() for _ in kinds]
        slots = sorted([*slots, *self._begun])
        return slots[min(entries, len(slots) - 1)] if slots else self.lowest_slot or 0

    def note(self, event: messages.FollowEvent) -> bool:
        """Takes in an event. It returns False for one below the lowest slot."""
        kind = event.WhichOneof("kind") or ""
        body = getattr(event, kind, None)
        if not self.wants(getattr(body, "slot", self.lowest_slot or 0)):
            return False
        match kind:
            case "range":
                self._begun[event.range.slot] = event.range.end, event.range.root
            case "block":
                block, blocks = event.block, self._blocks.setdefault(event.block.slot, {})
                self._blocks_and_conflicts += block.id not in blocks
                alpenglow = block.alpenglow.id, block.alpenglow.parent_id
                blocks[block.id] = block.parent_slot, block.parent_id, *alpenglow
                self._begun.pop(block.slot, None)
            case "abandoned":
                self._begun.pop(event.abandoned.slot, None)
            case "conflict":
                kinds = self._conflicts.setdefault(event.conflict.slot, set())
                self._blocks_and_conflicts += event.conflict.kind not in kinds
                kinds.add(event.conflict.kind)
        return True

    def request(self) -> messages.FollowRequest:
        read_to = self.read_to if self.read_to.run else None
        request = messages.FollowRequest(
            from_slot=self.lowest_slot, early=self.is_early, read_to=read_to
        )
        if self.wants_oldest_first and self.lowest_slot is not None:
            request.read_to.slow = True
        for slot, blocks in self._blocks.items():
            for id, (parent_slot, parent_id, alpenglow_id, named_parent_id) in blocks.items():
                it = request.blocks.add(
                    slot=slot, id=id, parent_slot=parent_slot, parent_id=parent_id
                )
                if alpenglow_id:
                    it.alpenglow.id, it.alpenglow.parent_id = alpenglow_id, named_parent_id
        for slot, (next_index, last_root) in self._begun.items():
            request.begun.add(slot=slot, next_index=next_index, last_root=last_root)
        for slot, kinds in self._conflicts.items():
            request.conflicts.extend(messages.Conflict(slot=slot, kind=it) for it in kinds)
        return request
