"""The key with which a validator signs its blocks."""

import json
from typing import Protocol, Self

from keelway.address import FilePath, read_text


class Signer(Protocol):
    """An Ed25519 key, wherever it is kept."""

    @property
    def public_key(self) -> bytes: ...

    def sign(self, root: bytes, /) -> bytes: ...


class Keypair:
    """A key in memory."""

    def __init__(self, seed: bytes) -> None:
        # A program that only follows does not need this library.
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

        self._secret = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._secret.public_key().public_bytes_raw()

    @classmethod
    def read(cls, path: FilePath) -> Self:
        """Reads a keypair file as Solana writes it: 64 numbers in a JSON array."""
        text = read_text(path)
        try:
            pair = bytes(list(json.loads(text)))
        except (TypeError, ValueError):
            pair = b""
        if len(pair) != 64:
            raise ValueError(f"{path} is no keypair file, which has 64 numbers in a JSON array")
        key = cls(pair[:32])
        if key.public_key != pair[32:]:
            raise ValueError(f"{path} is damaged: its public key does not match its secret")
        return key

    def sign(self, root: bytes, /) -> bytes:
        return self._secret.sign(root)
