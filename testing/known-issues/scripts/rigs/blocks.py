"""Keys, sets and blocks, made after docs/wire-format.md."""

import collections
import functools
import hashlib
import json
import random
import struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rigs.basics import CHAIN, now


class Key:
    def __init__(self, name):
        self.seed = hashlib.sha256(name.encode()).digest()
        self.key = Ed25519PrivateKey.from_private_bytes(self.seed)
        self.public = self.key.public_key().public_bytes_raw()
        number, text = int.from_bytes(self.public, "big"), ""
        while number:
            number, digit = divmod(number, 58)
            text = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[digit] + text
        self.text = "1" * (32 - len(self.public.lstrip(b"\0"))) + text

    def write(self, path):
        path.touch(0o600)
        path.write_text(json.dumps(list(self.seed + self.public)))
        return path


EXP = [1]
for _ in range(254):
    EXP.append(EXP[-1] << 1 ^ (0x11D if EXP[-1] & 0x80 else 0))

LOG = {v: p for p, v in enumerate(EXP)}

TIMES = [bytes([0] + [EXP[(power + LOG[v]) % 255] for v in range(1, 256)]) for power in range(255)]


@functools.cache
def matrix(k, m):
    weight = [sum(LOG[i ^ j] for j in range(k) if j != i) for i in range(k)]
    return [
        [
            TIMES[(sum(LOG[x ^ j] for j in range(k)) - LOG[x ^ i] - weight[i]) % 255]
            for i in range(k)
        ]
        for x in range(k, k + m)
    ]


Set = collections.namedtuple("Set", "start end root chained sha size fragments")


def make_set(key, slot, k, start, chained, offset, last, rng, ends_batch=False):
    """One k:k set, after docs/wire-format.md."""
    height = (2 * k - 1).bit_length()
    room = 1083 - 20 * height
    payload, end_flags = rng.randbytes(k * room), 0xC0 if last else 0x40 * ends_batch

    def head(variant, index):
        return struct.pack("<BQIHI", variant | height, slot, index, CHAIN, start)

    data = [
        head(0x90, start + i)
        + struct.pack("<HBH", offset, end_flags * (i == k - 1), 88 + room)
        + payload[i * room : (i + 1) * room]
        for i in range(k)
    ]
    bodies = list(data)
    for j, row in enumerate(matrix(k, k)):
        total = 0
        for shard, table in zip(data, row, strict=False):
            total ^= int.from_bytes(shard.translate(table), "little")
        bodies.append(
            head(0x60, start + j)
            + struct.pack("<HHH", k, k, j)
            + total.to_bytes(len(data[0]), "little")
        )
    bodies = [body + chained for body in bodies]
    levels = [[hashlib.sha256(b"\x00SOLANA_MERKLE_SHREDS_LEAF" + body).digest() for body in bodies]]
    while len(levels[-1]) > 1:
        level = levels[-1] + levels[-1][-1:]
        levels.append(
            [
                hashlib.sha256(
                    b"\x01SOLANA_MERKLE_SHREDS_NODE" + level[i][:20] + level[i + 1][:20]
                ).digest()
                for i in range(0, len(level) - 1, 2)
            ]
        )
    root = levels[-1][0]
    signature = key.key.sign(root)

    def proof(at):
        return b"".join(
            level[min(at >> depth ^ 1, len(level) - 1)][:20]
            for depth, level in enumerate(levels[:-1])
        )

    return Set(
        start,
        start + k,
        root.hex(),
        chained.hex(),
        hashlib.sha256(payload).hexdigest(),
        len(payload),
        [signature + body + proof(at) for at, body in enumerate(bodies)],
    ), payload


class Block:
    def __init__(self, key, slot, parent, sets=3, k=16, rng=random, batch_per_set=False):
        self.slot, self.parent, self.sets, self.made = slot, parent, [], now()
        chained, whole = bytes.fromhex(parent.id) if parent else bytes(32), hashlib.sha256()
        for n in range(sets):
            one, payload = make_set(
                key,
                slot,
                k,
                n * k,
                chained,
                slot - parent.slot if parent else 1,
                n == sets - 1,
                rng,
                batch_per_set,
            )
            self.sets.append(one)
            chained = bytes.fromhex(one.root)
            whole.update(payload)
        self.id, self.sha = chained.hex(), whole.hexdigest()


Any = collections.namedtuple("Any", "slot start end first_parity root chained sha size data parity")


def any_set(
    key,
    slot,
    k,
    m,
    start=0,
    first_parity=0,
    chained=bytes(32),
    offset=1,
    last=False,
    rng=random,
    begins=b"",
    odd_parity=False,
):
    """Its bytes are random after `begins`. With `odd_parity`, its parity is not its data's."""
    height = (k + m - 1).bit_length()
    room = 1083 - 20 * height
    payload = begins + rng.randbytes(k * room - len(begins))

    def head(variant, index):
        return struct.pack("<BQIHI", variant | height, slot, index, CHAIN, start)

    data = [
        head(0x90, start + i)
        + struct.pack("<HBH", offset, 0xC0 * (last and i == k - 1), 88 + room)
        + payload[i * room : (i + 1) * room]
        for i in range(k)
    ]
    bodies = list(data)
    for j, row in enumerate(matrix(k, m)):
        total = odd_parity << 1000
        for shard, table in zip(data, row, strict=False):
            total ^= int.from_bytes(shard.translate(table), "little")
        bodies.append(
            head(0x60, first_parity + j)
            + struct.pack("<HHH", k, m, j)
            + total.to_bytes(len(data[0]), "little")
        )
    bodies = [body + chained for body in bodies]
    levels = [[hashlib.sha256(b"\x00SOLANA_MERKLE_SHREDS_LEAF" + body).digest() for body in bodies]]
    while len(levels[-1]) > 1:
        level = levels[-1] + levels[-1][-1:]
        levels.append(
            [
                hashlib.sha256(
                    b"\x01SOLANA_MERKLE_SHREDS_NODE" + level[i][:20] + level[i + 1][:20]
                ).digest()
                for i in range(0, len(level) - 1, 2)
            ]
        )
    root = levels[-1][0]
    signature = key.key.sign(root)

    def proof(at):
        return b"".join(
            level[min(at >> depth ^ 1, len(level) - 1)][:20]
            for depth, level in enumerate(levels[:-1])
        )

    wire = [signature + body + proof(at) for at, body in enumerate(bodies)]
    return Any(
        slot,
        start,
        start + k,
        first_parity,
        root,
        chained,
        hashlib.sha256(payload).hexdigest(),
        len(payload),
        wire[:k],
        wire[k:],
    )


def flat(block):
    return fragments_of(block.sets)


def fragments_of(sets):
    return [f for one in sets for f in one.fragments]


class Version:
    """A block with its payload, in which a batch ends with every `batch` sets. Its ids are
    bytes."""

    def __init__(self, key, slot, parent, sets=3, k=16, batch=1):
        self.slot, self.batch, self.sets, self.payloads = slot, batch, [], []
        self.parent_slot, self.parent_id = parent.name if parent else (slot - 1, bytes(32))
        self.id, offset = self.parent_id, slot - self.parent_slot
        for n in range(sets):
            one, payload = make_set(
                key, slot, k, n * k, self.id, offset, n == sets - 1, random, (n + 1) % batch == 0
            )
            self.sets.append(one)
            self.payloads.append(payload)
            self.id = bytes.fromhex(one.root)
        self.name = slot, self.id

    def fragments(self, first=0, end=None):
        return fragments_of(self.sets[first:end])

    def data(self):
        return b"".join(self.payloads)

    def batches(self):
        starts = range(0, len(self.sets), self.batch)
        return [b"".join(self.payloads[at : at + self.batch]) for at in starts]
