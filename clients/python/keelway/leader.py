"""Leads a key's slots: waits for its turn, and signs the sets that the node makes of its bytes."""

import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future, as_completed
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import keelway.v1.keelway_pb2 as messages
from keelway import note
from keelway.address import Address, FilePath
from keelway.client import CALL_SECONDS, RETRY_SECONDS, Client
from keelway.errors import KeelwayError
from keelway.keys import Keypair, Signer
from keelway.upload import Draft, Upload

TURN_WAIT_MS = 1000
# After so long, a block's other nodes are asked whether one has taken over.
FAILOVER_SECONDS = 2
# grpcio takes an endless timeout for one that has passed.
LONGEST_CALL_SECONDS = 86_400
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
        self._client, self._signer, self._notes = client, signer, Path(notes).absolute()
        self._node, self._from_slot = client.nodes[0], 0

    @classmethod
    def open(cls, client: Client, key_file: FilePath) -> Self:
        """It keeps its notes in `KEY_FILE.signed`, as `keelway submit` does."""
        return cls(client, Keypair.read(key_file), f"{os.fspath(key_file)}.signed")

    def may_lead(self) -> messages.MayLeadReply:
        """Asks once whether the key may lead now, and if not, why."""
        return self._ask(self._node, self._from_slot, 0)

    def next_turn(self) -> Turn:
        """Waits, through any outage, for a slot that the key may lead now. None comes twice."""
        is_over = threading.Event()
        try:
            self._node, reply = self._first_turn(self._client.nodes, self._from_slot, is_over)
        finally:
            is_over.set()
        self._from_slot = reply.slot + 1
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
        or its batches, each of which leaves as it comes. If the node is away, this tries again for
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
            return next(as_completed(waits)).result()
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
            def ask() -> messages.MayLeadReply:
                if is_over.is_set():
                    raise KeelwayError("closed", "another node has answered")
                return self._ask(node, from_slot, TURN_WAIT_MS)

            while not (reply := self._retry(ask)).now:
                pass
            return reply

        waits = {in_background(partial(wait_on, node)): node for node in nodes}
        for wait in as_completed(waits):
            if not wait.exception():
                break
        # It raises only if every node has refused.
        return waits[wait], wait.result()

    def _ask(self, node: Address, from_slot: int, wait_ms: int) -> messages.MayLeadReply:
        request = messages.MayLeadRequest(
            leader=self._signer.public_key, from_slot=from_slot, wait_ms=wait_ms
        )
        with self._client.stub(node) as stub:
            reply: messages.MayLeadReply = stub.MayLead(request, CALL_SECONDS + wait_ms / 1000)
        return reply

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
                        note.claim(
                            self._notes, accepted.chain_version, begin.slot, accepted.attempt
                        )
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
