"""A `Follow` call that outlives connections."""

import time
from collections.abc import Iterator
from contextlib import closing

import keelway.v1.keelway_pb2 as messages
from keelway.address import Address
from keelway.client import RETRY_SECONDS, Client
from keelway.errors import KeelwayError
from keelway.failover import Failover
from keelway.inventory import MOST_ENTRIES, Inventory

# A new call ends the node's searches for ancestors, so one is made only to drop this many entries.
# It also sends the whole list, so it must drop a quarter as many as that has.
MOST_FORGOTTEN = 256
# How a node ends a call whose list has grown too long.
TOO_LONG = f"a follower may have at most {MOST_ENTRIES} "


class Follower:
    """Iterate over it for the events of every block from a slot on, and of their ancestors.

    It waits for a node that is down, busy or catching up, or fails over, and goes on where it was.
    It raises only a `KeelwayError` that waiting can't cure. Use it from one thread.

    `from_slot` None means the present. With `early`, ranges don't wait for the node's disk, so save
    and vote on nothing until their `block`.
    """

    def __init__(
        self, client: Client, from_slot: int | None = None, *, early: bool = False
    ) -> None:
        self.inventory = Inventory(from_slot, early)
        self._nodes = list(client.nodes)
        self._failover = Failover(client)
        # The entries that the node still keeps for this call, though they are forgotten here.
        self._forgotten = 0
        self._needs_new_call = False
        # Nodes in a row whose answer no waiting can cure.
        self._refusals = 0

    def forget_below(self, slot: int) -> None:
        """Raises the lowest slot. Call it as your root moves: a node allows 32,768 entries."""
        before = len(self.inventory)
        self.inventory.forget_below(slot)
        self._forgotten += before - len(self.inventory)

    def ask_again(self, slot: int, id: bytes) -> None:
        """Makes a block that was given come once more."""
        self.inventory.forget_block(slot, id)
        self._needs_new_call = True

    def __iter__(self) -> Iterator[messages.FollowEvent]:
        while True:
            node = self._nodes[0]
            try:
                yield from self._call(node)
            except KeelwayError as error:
                # The node's copy of the list also has what was forgotten here, or is still unread.
                if error.message.startswith(TOO_LONG) and len(self.inventory) <= MOST_ENTRIES:
                    continue
                self._refusals = 0 if error.is_temporary else self._refusals + 1
                if self._refusals >= len(self._nodes) or error.reason == "closed":
                    raise
                self._failover.report(node, error)
                self._nodes.append(self._nodes.pop(0))
                time.sleep(RETRY_SECONDS / len(self._nodes))

    def _call(self, node: Address) -> Iterator[messages.FollowEvent]:
        """Ends when the node needs a new request."""
        has = self.inventory
        self._forgotten, self._needs_new_call = 0, False
        with closing(self._failover.batches(node, has.request())) as batches:
            for batch in batches:
                has.forget_below(batch.from_slot)
                for event in batch.events:
                    self._refusals = 0
                    if has.note(event):
                        yield event
                    else:
                        # The node may be fetching more of what is no longer wanted.
                        self._needs_new_call = True
                has.read_to = messages.ReadMark.FromString(batch.read_to.SerializeToString())
                room = max(MOST_ENTRIES - len(has), 0)
                most_forgotten = min(room, max(MOST_FORGOTTEN, len(has) // 4))
                if self._needs_new_call or self._forgotten > most_forgotten:
                    return
