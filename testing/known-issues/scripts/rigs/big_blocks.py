"""Blocks of many megabytes, made by sender.c."""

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
