"""Blocks of many megabytes, made by sender.c."""

import asyncio
import ctypes
import hashlib
import os
import subprocess
from pathlib import Path

from rigs.basics import now
from rigs.blocks import Set


def build_encoder():
    library = os.environ["KW_INSIDE"] + "/sender.so"
    subprocess.run(
        [
            "gcc",
            "-O2",
            "-mavx2",
            "-shared",
            "-fPIC",
            Path(__file__).with_name("sender.c"),
            "-lcrypto",
            "-l:libsodium.so.23",
            "-o",
            library,
        ],
        check=True,
    )
    return ctypes.CDLL(library)


ENCODER = build_encoder() if "KW_INSIDE" in os.environ else None


class Big:
    def __init__(self, key, slot, parent, n, seed=0, k=32):
        if not hasattr(key, "sk"):
            key.sk = ctypes.create_string_buffer(key.seed + key.public, 64)
        self.slot, self.parent, self.made, self.n, per = slot, parent, now(), n, 2 * k
        buf, r, h = (
            ctypes.create_string_buffer(n * per * 1228 + 256),
            ctypes.create_string_buffer(32 * n),
            ctypes.create_string_buffer(32 * n),
        )
        chained = bytes.fromhex(parent.id) if parent else bytes(32)
        ENCODER.make_sets(
            key.sk,
            ctypes.c_uint64(slot),
            n,
            k,
            k,
            0,
            k,
            k,
            chained,
            slot - parent.slot if parent else 1,
            1,
            ctypes.c_uint64(slot * 1000 + seed),
            0,
            0,
            per,
            buf,
            r,
            h,
        )
        raw, roots, shas, room = buf.raw, r.raw, h.raw, 1083 - 20 * (per - 1).bit_length()
        self.sets, whole = [], hashlib.sha256()
        for i in range(n):
            frags = [
                raw[(i * per + p) * 1228 : (i * per + p) * 1228 + (1203 if p < k else 1228)]
                for p in range(per)
            ]
            whole.update(b"".join(f[88 : 88 + room] for f in frags[:k]))
            root = roots[32 * i : 32 * i + 32]
            self.sets.append(
                Set(
                    i * k,
                    i * k + k,
                    root.hex(),
                    chained.hex(),
                    shas[32 * i : 32 * i + 32].hex(),
                    k * room,
                    frags,
                )
            )
            chained = root
        self.id, self.sha = chained.hex(), whole.hexdigest()

    def forget(self):
        self.sets = [x._replace(fragments=None) for x in self.sets]


async def put(n, b, patience=3):
    for i in range(0, b.n, 8):
        if not (
            r := await n.submit([f for one in b.sets[i : i + 8] for f in one.fragments], patience)
        ):
            return r
    return True


class Raw:
    """A block of n sets of k:m in one buffer, with `keep` fragments of each from position
    `first`."""

    def __init__(self, key, slot, parent, n, k=32, m=32, first=0, keep=None, end=True, seed=0):
        if not hasattr(key, "sk"):
            key.sk = ctypes.create_string_buffer(key.seed + key.public, 64)
        self.slot, self.n, self.k, self.per = slot, n, k, keep or k + m
        self.count = n * self.per
        self.buffer, roots, shas = (
            ctypes.create_string_buffer(self.count * 1228 + 256),
            ctypes.create_string_buffer(32 * n),
            ctypes.create_string_buffer(32 * n),
        )
        ENCODER.make_sets(
            key.sk,
            ctypes.c_uint64(slot),
            n,
            k,
            m,
            0,
            k,
            m,
            parent.id if parent else bytes(32),
            slot - parent.slot if parent else 1,
            int(end),
            ctypes.c_uint64(slot * 1000 + seed),
            0,
            first,
            self.per,
            self.buffer,
            roots,
            shas,
        )
        self.roots, self.shas = roots.raw, shas.raw
        self.id = self.roots[-32:]

    def fragment(self, at):
        f = ctypes.string_at(ctypes.addressof(self.buffer) + at * 1228, 1228)
        return f[:1203] if f[64] & 0xC0 == 0x80 else f


def blast(buffer, count, rate, at=0):
    """Starts to send the buffer's fragments to 127.0.0.1:8002, at `rate` a second from `at` on."""
    return asyncio.get_running_loop().run_in_executor(
        None,
        ENCODER.blast,
        buffer,
        ctypes.c_long(count),
        ctypes.c_long(count),
        (ctypes.c_int * 1)(8002),
        1,
        None,
        ctypes.c_double(at or now()),
        ctypes.c_double(rate),
    )
