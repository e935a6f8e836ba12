"""A member's tickets, permits, records and notes, made after docs/internals/floods.md."""

import ctypes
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


def derive(sender, receiver, kind, number, length):
    shared = secret(sender).exchange(secret(receiver).public_key())
    ends = b"".join(it.public + ticket_key(it) for it in (sender, receiver))
    salt, info = b"keelway secret of a pair 1" + VERSION, struct.pack("<BQ", kind, number)
    return HKDF(SHA256(), length, salt, info + ends).derive(shared)


def ticket(sender, receiver, clock_error=0):
    phase = int.from_bytes(derive(sender, receiver, 1, 0, 8), "little") % 3600
    return derive(sender, receiver, 0, int(now() + clock_error + phase) // 3600, 12)


def permit(leader, relay, slot, set_index, position):
    """libsodium's short hash is SipHash-2-4."""
    place, out = struct.pack("<QIB", slot, set_index, position), ctypes.create_string_buffer(8)
    key, sodium = derive(leader, relay, 2, 0, 16), ctypes.CDLL("libsodium.so.23")
    sodium.crypto_shorthash(out, place, ctypes.c_ulonglong(len(place)), key)
    return out.raw


def note(sender, receiver, host):
    """A question whose record says that the sender is at `host`."""
    address = b"\0" + socket.inet_aton(host) + struct.pack("<H", 8002)
    fields = sender.public + struct.pack("<5Q", int(1000 * now()), 0, 0, 1, 0) + address
    fields += struct.pack("<IIH", 1000, 0, 3) + ticket_key(sender)
    record = sender.key.sign(b"keelway record of a member 1" + VERSION + fields) + fields
    body = sender.public + receiver.public + struct.pack("<QBBI", 1, 0, 1, len(record))
    body += record + b"\0"
    return b"keelway@" + body + sender.key.sign(b"keelway note to a member 1" + VERSION + body)
