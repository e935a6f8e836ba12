"""Reads from a block's bytes what getBlock says of it. Transactions must be legacy or version 0."""

import io
from typing import NamedTuple

BASE58 = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"


class Block(NamedTuple):
    last_hash: str
    signatures: list[str]


def base58(data: bytes) -> str:
    number, text = int.from_bytes(data, "big"), ""
    while number:
        number, digit = divmod(number, 58)
        text = BASE58[digit] + text
    return "1" * (len(data) - len(data.lstrip(b"\0"))) + text


class Reader(io.BytesIO):
    def take(self, count: int) -> bytes:
        data = self.read(count)
        assert len(data) == count, "the block ends inside an entry"
        return data

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def varint(self) -> int:
        byte = self.number(1)
        return byte if byte < 128 else byte - 128 + 128 * self.varint()

    def array(self, item_bytes: int = 1) -> bytes:
        return self.take(self.varint() * item_bytes)

    def transaction(self) -> str:
        """Skips one, and returns its first signature."""
        signatures = self.array(64)
        is_versioned = self.number(1) >= 128
        self.take(3 if is_versioned else 2)  # The rest of its header.
        self.array(32)  # Accounts.
        self.take(32)  # A recent blockhash.
        for _instruction in range(self.varint()):
            self.take(1), self.array(), self.array()
        for _table in range(self.varint() if is_versioned else 0):
            self.take(32), self.array(), self.array()
        return base58(signatures[:64])


def read_block(data: bytes) -> Block:
    reader, last_hash, signatures = Reader(data), b"", []
    while reader.tell() < len(data):
        entries = reader.number(8)
        if entries == 0:
            # One of Alpenglow's markers: its version and kind, and then its bytes.
            reader.take(3)
            reader.take(reader.number(2))
        for _entry in range(entries):
            reader.take(8)  # Its count of hashes.
            last_hash = reader.take(32)
            signatures += [reader.transaction() for _ in range(reader.number(8))]
    return Block(base58(last_hash), signatures)
