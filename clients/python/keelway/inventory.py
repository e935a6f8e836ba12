"""What a follower has, which is all that a node needs to go on from there."""

import keelway.v1.keelway_pb2 as messages

MOST_ENTRIES = 32_768
# A block's slot and id.
Name = tuple[int, bytes]


class Inventory:
    """It keeps no messages, since each would keep its whole batch in memory."""

    def __init__(self, lowest_slot: int | None, is_early: bool) -> None:
        self.lowest_slot, self.is_early = lowest_slot, is_early
        self.parents: dict[Name, Name] = {}
        # Of those blocks that have them: the Alpenglow id, and the one that names the parent.
        self._alpenglow: dict[Name, tuple[bytes, bytes]] = {}
        # By slot: the next index and the last root.
        self.begun: dict[int, tuple[int, bytes]] = {}
        # By slot and kind.
        self.conflicts: set[tuple[int, str]] = set()
        self.read_to = messages.ReadMark()

    def __len__(self) -> int:
        return len(self.parents) + len(self.begun) + len(self.conflicts)

    def wants(self, slot: int) -> bool:
        return slot >= (self.lowest_slot or 0)

    def forget_below(self, slot: int) -> None:
        """Raises the lowest slot. It never goes down."""
        if self.lowest_slot is None or slot > self.lowest_slot:
            self.lowest_slot = max(slot, 0)
            self.parents = {name: it for name, it in self.parents.items() if name[0] >= slot}
            self._alpenglow = {name: it for name, it in self._alpenglow.items() if name[0] >= slot}
            self.begun = {at: it for at, it in self.begun.items() if at >= slot}
            self.conflicts = {it for it in self.conflicts if it[0] >= slot}

    def middle_slot(self) -> int:
        """The slot that has about half of the entries below it."""
        return self.slot_above(len(self) // 2)

    def slot_above(self, entries: int) -> int:
        """The slot that has about so many entries below it."""
        slots = sorted([*self.begun, *(it[0] for it in (*self.parents, *self.conflicts))])
        return slots[min(entries, len(slots) - 1)] if slots else self.lowest_slot or 0

    def note(self, event: messages.FollowEvent) -> bool:
        """Takes in an event. It returns False for one below the lowest slot."""
        kind = event.WhichOneof("kind") or ""
        body = getattr(event, kind, None)
        if not self.wants(getattr(body, "slot", self.lowest_slot or 0)):
            return False
        match kind:
            case "range":
                self.begun[event.range.slot] = event.range.end, event.range.root
            case "block":
                block = event.block
                self.parents[block.slot, block.id] = block.parent_slot, block.parent_id
                if own_id := block.alpenglow.id:
                    self._alpenglow[block.slot, block.id] = own_id, block.alpenglow.parent_id
                self.begun.pop(block.slot, None)
            case "abandoned":
                self.begun.pop(event.abandoned.slot, None)
            case "conflict":
                self.conflicts.add((event.conflict.slot, event.conflict.kind))
        return True

    def _listed(self, name: Name, parent: Name) -> messages.Block:
        block = messages.Block(slot=name[0], id=name[1], parent_slot=parent[0], parent_id=parent[1])
        if name in self._alpenglow:
            block.alpenglow.id, block.alpenglow.parent_id = self._alpenglow[name]
        return block

    def request(self) -> messages.FollowRequest:
        return messages.FollowRequest(
            from_slot=self.lowest_slot,
            blocks=[self._listed(name, parent) for name, parent in self.parents.items()],
            begun=[
                messages.BegunVersion(slot=slot, next_index=next_index, last_root=last_root)
                for slot, (next_index, last_root) in self.begun.items()
            ],
            conflicts=[messages.Conflict(slot=slot, kind=kind) for slot, kind in self.conflicts],
            early=self.is_early,
            read_to=self.read_to if self.read_to.run else None,
        )
