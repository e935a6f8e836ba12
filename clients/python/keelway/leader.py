"""Leads a key's slots: waits for its turn, and signs the sets that the node makes of its bytes."""

import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, as_completed, wait
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import keelway.v1.keelway_pb2 as messages
from keelway import note
from keelway.address import Address, FilePath
from keelway.client import CALL_SECONDS, RETRY_SECONDS, Client
from keelway.errors import KeelwayError
from keelway.key_names import note_folders
from keelway.keys import Keypair, Signer
from keelway.upload import Draft, Upload

TURN_WAIT_MS = 1000
# After so long, a block's other nodes are asked whether one has taken over.
FAILOVER_SECONDS = 2
# grpcio takes an endless timeout for one that has passed.
LONGEST_CALL_SECONDS = 86_400
# A tip can go back, so the turns that were given are listed, and not just the highest.
REMEMBERED_TURNS = 1024
ROOT_BYTES = 32
MOST_BLOCK_BYTES = 63_109_120

Answer = TypeVar("Answer")


class BlockRef(NamedTuple):
    slot: int
    id: bytes


class Turn(NamedTuple):
    slot: int
    # The node's highest whole block below the slot. Your own fork choice picks the parent.
    newest: BlockRef | None


def in_background(work: Callable[[], Answer]) -> Future[Answer]:
    """Unlike an executor's thread, this one does not keep the program from ending."""
    outcome: Future[Answer] = Future()

    def run() -> None:
        try:
            outcome.set_result(work())
        except Exception as error:
            outcome.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return outcome


class Leader:
    """`notes` is the folder of what this key has signed.

    It leads through the node that gave its last turn, or before that the client's first.
    """

    def __init__(self, client: Client, signer: Signer, notes: FilePath) -> None:
        self._client, self._signer, self._notes = client, signer, [Path(notes).absolute()]
        self._node = client.nodes[0]
        self._turns: deque[int] = deque(maxlen=REMEMBERED_TURNS)
        # One wait for a turn is open at each node, or a silent one would get a connection per turn.
        self._waiting = {it: threading.Lock() for it in client.nodes}

    @classmethod
    def open(cls, client: Client, key_file: FilePath) -> Self:
        """It keeps its notes in `KEY_FILE.signed`, by whichever name the file is opened."""
        key, folders = Keypair.read(key_file), note_folders(Path(key_file))
        leader = cls(client, key, folders[0])
        leader._notes = folders
        return leader

    def may_lead(self) -> messages.MayLeadReply:
        """Asks once whether the key may lead now, and if not, why."""
        return self._ask(self._node, 0, 0)

    def next_turn(self) -> Turn:
        """Waits, through any outage, for a slot that the key may lead now. None comes twice."""
        is_over = threading.Event()
        try:
            self._node, reply = self._first_turn(self._client.nodes, 0, is_over)
        finally:
            is_over.set()
        self._turns.append(reply.slot)
        newest = BlockRef(reply.newest.slot, reply.newest.id) if reply.newest.id else None
        return Turn(reply.slot, newest)

    def produce(
        self,
        slot: int,
        parent: tuple[int, bytes] | None,
        block: bytes | Iterable[bytes],
        *,
        seconds: float = 60,
    ) -> bytes:
        """Makes the slot's block, and returns its id once it is durable.

        `parent` is a slot and id, or None for a chain's first block. `block` is all of its bytes,
        or its batches, each of which leaves as it comes. It waits for the node and the signer for
        `seconds` in all. After any failure or crash it is safe to call again, with any bytes: the
        same block is finished, or the call fails with `already_begun`. It gives up once another of
        the client's nodes offers the key a later turn.
        """
        if isinstance(block, bytes | bytearray | memoryview) and len(block) > MOST_BLOCK_BYTES:
            raise KeelwayError("invalid", f"a block has at most {MOST_BLOCK_BYTES} bytes")
        begin = messages.ProduceBegin(
            slot=slot,
            leader=self._signer.public_key,
            parent=messages.BlockRef(slot=parent[0], id=parent[1]) if parent else None,
        )
        draft, deadline = Draft(), time.monotonic() + seconds
        call = partial(self._call, self._node, begin, draft, deadline)
        outcome = in_background(lambda: self._retry(call, deadline))
        others = [it for it in self._client.nodes if it is not self._node]
        is_over, waits = threading.Event(), [outcome]
        if others:
            waits.append(in_background(partial(self._fail_on_takeover, others, slot, is_over)))
        try:
            if isinstance(block, bytes | bytearray | memoryview):
                draft.add(block, ends_block=True)
            else:
                for batch in block:
                    if any(it.done() for it in waits):
                        break
                    draft.add(batch, ends_block=False)
                else:
                    draft.add(b"", ends_block=True)
            # The signer or the note's disk may hang, which gRPC's deadline does not end.
            while not (done := wait(waits, RETRY_SECONDS, FIRST_COMPLETED).done):
                self._client._check_open()
                if time.monotonic() > deadline + RETRY_SECONDS:
                    raise KeelwayError("disconnected", f"the block was not made in {seconds:g} s")
            return (outcome if outcome in done else done.pop()).result()
        finally:
            is_over.set()
            draft.drop()

    def _fail_on_takeover(
        self, others: Sequence[Address], slot: int, is_over: threading.Event
    ) -> bytes:
        """To wait for a lost member would cost the key's next turns."""
        is_over.wait(FAILOVER_SECONDS)
        try:
            self._first_turn(others, slot + 1, is_over)
        except KeelwayError:
            # Their refusals are no reason to give up the block.
            is_over.wait()
        raise KeelwayError(
            "disconnected", "another node has become the member; go on to the next turn"
        )

    def _first_turn(
        self, nodes: Sequence[Address], from_slot: int, is_over: threading.Event
    ) -> tuple[Address, messages.MayLeadReply]:
        """The first yes of any of them. They are asked until `is_over` is set."""

        def wait_on(node: Address) -> messages.MayLeadReply:
            def ask(first: int) -> messages.MayLeadReply:
                while not is_over.is_set():
                    if self._waiting[node].acquire(timeout=RETRY_SECONDS):
                        try:
                            if not is_over.is_set():
                                return self._ask(node, first, TURN_WAIT_MS)
                        finally:
                            self._waiting[node].release()
                raise KeelwayError("closed", "another node has answered")

            # Only the first call counts on the tip to have moved on, which saves calls.
            first = max(from_slot, self._turns[-1] + 1 if self._turns else 0)
            while not (reply := self._retry(partial(ask, first))).now:
                first = from_slot
            return reply

        waits = {in_background(partial(wait_on, node)): node for node in nodes}
        for asked in as_completed(waits):
            if not asked.exception():
                break
        # It raises only if every node has refused.
        return waits[asked], asked.result()

    def _ask(self, node: Address, from_slot: int, wait_ms: int) -> messages.MayLeadReply:
        """It passes over the turns that were given."""
        request = messages.MayLeadRequest(
            leader=self._signer.public_key, from_slot=from_slot, wait_ms=wait_ms
        )
        while True:
            with self._client.stub(node) as stub:
                reply: messages.MayLeadReply = stub.MayLead(request, CALL_SECONDS + wait_ms / 1000)
            if not reply.HasField("slot") or reply.slot not in self._turns.copy():
                return reply
            request.from_slot = reply.slot + 1

    def _call(
        self, node: Address, begin: messages.ProduceBegin, draft: Draft, deadline: float
    ) -> bytes:
        if draft.is_dropped:
            raise KeelwayError("closed", "the block was given up")
        upload, may_sign, id = Upload(draft), False, b""
        seconds = min(deadline - time.monotonic(), LONGEST_CALL_SECONDS)
        try:
            with self._client.stub(node) as stub:
                for reply in stub.Produce(upload.requests(begin), seconds):
                    accepted = reply.accepted
                    if accepted.attempt:
                        for folder in self._notes:
                            note.claim(folder, accepted.chain_version, begin.slot, accepted.attempt)
                        may_sign = True
                    elif reply.HasField("accepted"):
                        upload.expect_no_roots()
                    if any(not may_sign or len(root) != ROOT_BYTES for root in reply.roots):
                        raise KeelwayError("invalid", "the node offers a root that it may not")
                    upload.add_signatures([self._signer.sign(root) for root in reply.roots])
                    id = reply.id or id
        finally:
            upload.end()
        if not id:
            raise KeelwayError("disconnected", "the node ended the call without the block's id")
        return id

    def _retry(self, call: Callable[[], Answer], deadline: float = float("inf")) -> Answer:
        reported = None
        while True:
            try:
                return call()
            except KeelwayError as error:
                if not error.is_temporary or time.monotonic() + RETRY_SECONDS >= deadline:
                    raise
                if reported != str(error):
                    reported = str(error)
                    self._client.on_wait(error)
            time.sleep(RETRY_SECONDS)
