"""A member's tickets, permits, records and notes, made after docs/internals/floods.md."""

import hashlib
import socket
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from rigs.basics import CHAIN, now

VERSION = struct.pack("<H", CHAIN)


def secret(key):
    signature = key.key.sign(b"keelway secret for tickets 1" + key.public)
    return X25519PrivateKey.from_private_bytes(hashlib.sha256(signature).digest())


def ticket_key(key):
    return secret(key).public_key().public_bytes_raw()


def ticket(sender, receiver, clock_error=0):
    shared = secret(sender).exchange(secret(receiver).public_key())
    ends = b"".join(it.public + ticket_key(it) for it in (sender, receiver))

    def derive(kind, number, length):
        salt, info = b"keelway secret of a pair 1" + VERSION, struct.pack("<BQ", kind, number)
        return HKDF(SHA256(), length, salt, info + ends).derive(shared)

    phase = int.from_bytes(derive(1, 0, 8), "little") % 3600
    return derive(0, int(now() + clock_error + phase) // 3600, 12)


def note(sender, receiver, host):
    """A question whose record says that the sender is at `host`."""
    address = b"\0" + socket.inet_aton(host) + struct.pack("<H", 8002)
    fields = sender.public + struct.pack("<5Q", int(1000 * now()), 0, 0, 1, 0) + address
    fields += struct.pack("<IIH", 1000, 0, 3) + ticket_key(sender)
    record = sender.key.sign(b"keelway record of a member 1" + VERSION + fields) + fields
    body = sender.public + receiver.public + struct.pack("<QBBI", 1, 0, 1, len(record))
    body += record + b"\0"
    return b"keelway@" + body + sender.key.sign(b"keelway note to a member 1" + VERSION + body)
