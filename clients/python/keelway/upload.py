"""The host's side of `Produce`: a block's bytes as they come, and signatures ahead of them."""

import threading
from collections.abc import Iterator
from typing import NamedTuple

import keelway.v1.keelway_pb2 as messages

PIECE_BYTES = 256 << 10
FULL_SET_BYTES = 30_816
# The node holds bytes in its memory for clients until their set is signed.
MOST_BYTES_AHEAD = 4 << 20


class Piece(NamedTuple):
    data: memoryview
    ends_batch: bool
    ends_block: bool


class Draft:
    """All of a block so far, since each new call starts from the first byte."""

    def __init__(self) -> None:
        self.pieces: list[Piece] = []
        # The caller has given up, so no call may go on.
        self.is_dropped = False
        # Guards these and the state of each `Upload`.
        self.changed = threading.Condition()

    def add(self, data: bytes | bytearray | memoryview, *, ends_block: bool) -> None:
        """Adds a batch. The block's end is a batch's end too, and is not sent as both."""
        # A buffer that its owner could still change is copied.
        view = memoryview(data if isinstance(data, bytes) else bytes(memoryview(data)))
        with self.changed:
            for start in range(0, max(len(view), ends_block), PIECE_BYTES):
                is_last = start + PIECE_BYTES >= len(view)
                piece = view[start : start + PIECE_BYTES]
                self.pieces.append(Piece(piece, is_last and not ends_block, is_last and ends_block))
            self.changed.notify_all()

    def drop(self) -> None:
        with self.changed:
            self.is_dropped = True
            self.changed.notify_all()


class Upload:
    """The requests of one call. grpcio reads them on a thread of its own."""

    def __init__(self, draft: Draft) -> None:
        self._draft = draft
        self._signatures: list[bytes] = []
        self._sent_pieces = self._sent_bytes = 0
        self._allowed_bytes: float = MOST_BYTES_AHEAD
        self._is_over = False

    def add_signatures(self, signatures: list[bytes]) -> None:
        with self._draft.changed:
            self._signatures += signatures
            self._allowed_bytes += len(signatures) * FULL_SET_BYTES
            self._draft.changed.notify_all()

    def expect_no_roots(self) -> None:
        with self._draft.changed:
            self._allowed_bytes = float("inf")
            self._draft.changed.notify_all()

    def end(self) -> None:
        with self._draft.changed:
            self._is_over = True
            self._draft.changed.notify_all()

    def requests(self, begin: messages.ProduceBegin) -> Iterator[messages.ProduceRequest]:
        yield messages.ProduceRequest(begin=begin)
        while request := self._next():
            yield request

    def _has_piece(self) -> bool:
        return self._sent_bytes < self._allowed_bytes and self._sent_pieces < len(
            self._draft.pieces
        )

    def _has_ended(self) -> bool:
        return self._is_over or self._draft.is_dropped

    def _next(self) -> messages.ProduceRequest | None:
        with self._draft.changed:
            self._draft.changed.wait_for(
                lambda: self._signatures or self._has_piece() or self._has_ended()
            )
            if self._has_ended():
                return None
            signatures, self._signatures = self._signatures, []
            if not self._has_piece():
                return messages.ProduceRequest(signatures=signatures)
            data, ends_batch, ends_block = self._draft.pieces[self._sent_pieces]
            self._sent_pieces += 1
            self._sent_bytes += len(data)
            if ends_batch:
                # That closes a set, which takes a full one's room.
                self._sent_bytes += -self._sent_bytes % FULL_SET_BYTES
        return messages.ProduceRequest(
            signatures=signatures,
            data=bytes(data),
            batch_ends=[len(data)] if ends_batch else [],
            end=ends_block,
        )
