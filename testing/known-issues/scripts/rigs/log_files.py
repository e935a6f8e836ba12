"""Reads and damages a log's segments, after docs/internals/storage.md."""

import os
import struct


def segments(node, folder="log"):
    return sorted((node.data / folder).glob("*.segment"))


def commits(path):
    """Each commit's offset and records, as (offset, meta, offset of the blob, length of the
    blob)."""
    data, secret, at, out = path.read_bytes(), (path.parent / "identity").read_bytes()[20:28], 0, []
    while data[at + 8 : at + 16] == secret:
        size, records, next_record = struct.unpack_from("<I", data, at + 16)[0], [], at + 36
        while next_record < min(at + size, len(data) - 21):
            blob, meta = struct.unpack_from("<IB", data, next_record + 16)
            records.append(
                (
                    next_record,
                    data[next_record + 21 : next_record + 21 + meta],
                    next_record + 21 + meta,
                    blob,
                )
            )
            next_record += 21 + meta + blob
        out.append((at, records))
        at += -(-size // 4096) * 4096
    return out, at


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))
        file.flush()
        os.fsync(file.fileno())


def commit_heads(path):
    """Each commit's offset, its length, and how many bytes before it were not yet durable. A seal
    has 36 bytes."""
    data = path.read_bytes()
    return [(at, *struct.unpack_from("<II", data, at + 16)) for at, _ in commits(path)[0]]


def mark_of(one):
    """Some bytes from the middle of a set, as its record has them."""
    return one.fragments[(one.end - one.start) // 2][500:516]
