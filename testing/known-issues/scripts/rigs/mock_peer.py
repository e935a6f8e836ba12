"""A listed member whose answers a script chooses.

It speaks the peer protocol of docs/internals/cluster.md, over a small TLS 1.3 of its own.
"""

import asyncio
import collections
import hashlib
import hmac
import io
import os
import random
import struct

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from rigs.basics import CHAIN, now, sleep
from rigs.blocks import matrix

END = 2**64 - 1

Piece = collections.namedtuple("Piece", "start end root chained sha size fragments image")


def piece(
    key,
    slot,
    start,
    chained,
    offset,
    last,
    k=16,
    m=None,
    parity=None,
    size=None,
    resigned=False,
    padded=False,
    rng=random,
):
    """One set, as fragments and as the image that peers send."""
    m, parity = m or k, start if parity is None else parity
    height = (k + m - 1).bit_length()
    room = 1083 - 20 * height - 64 * resigned
    payload = rng.randbytes(k * room if size is None else min(size, k * room))
    parts = [payload[i * room : (i + 1) * room] for i in range(k)]
    pads = [rng.randbytes(room - len(p)) if padded else bytes(room - len(p)) for p in parts]
    flags = [0xC0 * (last and i == k - 1) for i in range(k)]

    def head(variant, index):
        return struct.pack("<BQIHI", variant | height, slot, index, CHAIN, start)

    data = [
        head(0xB0 if resigned else 0x90, start + i)
        + struct.pack("<HBH", offset, flags[i], 88 + len(parts[i]))
        + parts[i]
        + pads[i]
        for i in range(k)
    ]
    bodies = list(data)
    for j, row in enumerate(matrix(k, m)):
        total = 0
        for shard, table in zip(data, row, strict=False):
            total ^= int.from_bytes(shard.translate(table), "little")
        bodies.append(
            head(0x70 if resigned else 0x60, parity + j)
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
    has_padding = any(any(p) for p in pads)

    def proof(at):
        return b"".join(
            level[min(at >> depth ^ 1, len(level) - 1)][:20]
            for depth, level in enumerate(levels[:-1])
        )

    image = (
        signature
        + root
        + chained
        + struct.pack("<QIBBIHH??", slot, start, k, m, parity, CHAIN, offset, resigned, has_padding)
    )
    image += (
        b"".join(struct.pack("<BH", f, len(p)) for f, p in zip(flags, parts, strict=False))
        + payload
        + b"".join(pads) * has_padding
    )
    return Piece(
        start,
        start + k,
        root.hex(),
        chained.hex(),
        hashlib.sha256(payload).hexdigest(),
        len(payload),
        [signature + body + proof(at) + bytes(64 * resigned) for at, body in enumerate(bodies)],
        image,
    ), payload


class Whole:
    """A block. `shapes` has the arguments of `piece` for each set. It begins with the sets
    `first` of another version, if any."""

    def __init__(self, key, slot, parent, sets=3, k=16, shapes=None, first=(), rng=random):
        self.slot, self.parent, self.made, shapes = (
            slot,
            parent,
            now(),
            shapes or [dict(k=k)] * sets,
        )
        self.sets, self.payloads = [one for one, _ in first], [payload for _, payload in first]
        chained = bytes.fromhex(self.sets[-1].root if first else parent.id if parent else "00" * 32)
        parity = sum(len(s.fragments) - (s.end - s.start) for s in self.sets)
        for n, shape in enumerate(shapes):
            one, payload = piece(
                key,
                slot,
                self.sets[-1].end if self.sets else 0,
                chained,
                slot - parent.slot if parent else 1,
                n == len(shapes) - 1,
                **(dict(parity=parity, rng=rng) | shape),
            )
            self.sets.append(one)
            self.payloads.append(payload)
            chained = bytes.fromhex(one.root)
            parity += len(one.fragments) - (one.end - one.start)
        self.id, self.sha, self.end = (
            chained.hex(),
            hashlib.sha256(b"".join(self.payloads)).hexdigest(),
            self.sets[-1].end,
        )

    def fragments(self, count=None):
        return [f for one in self.sets[:count] for f in one.fragments]


def sign(net, slot, parent="head", **shape):
    net.head = net.signed[slot] = Whole(
        net.leader[slot], slot, net.head if parent == "head" else parent, **shape
    )
    return net.head


# TLS 1.3, RFC 8446 and RFC 7250. It does not check the other end.
def sized(width, data):
    return len(data).to_bytes(width, "big") + data


def extension(kind, data):
    return struct.pack(">H", kind) + sized(2, data)


def extensions(data):
    out, file = {}, io.BytesIO(data)
    while head := file.read(4):
        out[int.from_bytes(head[:2], "big")] = file.read(int.from_bytes(head[2:], "big"))
    return out


def mac(key, data):
    return hmac.digest(key, data, "sha256")


def expand(secret, label, context=b"", size=32):
    return mac(
        secret, struct.pack(">H", size) + sized(1, b"tls13 " + label) + sized(1, context) + b"\1"
    )[:size]


def derived(secret):
    return expand(secret, b"derived", hashlib.sha256().digest())


class Tls:
    def __init__(self, reader, writer, key):
        self.reader, self.writer, self.key, self.script, self.ways, self.buffer = (
            reader,
            writer,
            key,
            hashlib.sha256(),
            {},
            b"",
        )

    def use(self, way, secret):
        self.ways[way] = [
            AESGCM(expand(secret, b"key", size=16)),
            int.from_bytes(expand(secret, b"iv", size=12), "big"),
            0,
        ]

    def nonce(self, way):
        state = self.ways[way]
        state[2] += 1
        return (state[1] ^ state[2] - 1).to_bytes(12, "big")

    def write(self, data, kind=23):
        for at in range(0, len(data), 16384):
            part = data[at : at + 16384]
            if "out" not in self.ways:
                self.writer.write(bytes([kind, 3, 3]) + sized(2, part))
                continue
            head = b"\x17\3\3" + struct.pack(">H", len(part) + 17)
            self.writer.write(
                head + self.ways["out"][0].encrypt(self.nonce("out"), part + bytes([kind]), head)
            )

    async def read(self, size):
        while len(self.buffer) < size:
            head = await self.reader.readexactly(5)
            data, kind = await self.reader.readexactly(int.from_bytes(head[3:], "big")), head[0]
            if kind == 23:
                data = self.ways["in"][0].decrypt(self.nonce("in"), data, head).rstrip(b"\0")
                data, kind = data[:-1], data[-1]
            if kind == 21:
                raise ConnectionError("alert " + data.hex())
            if kind != 20:
                self.buffer += data
        data, self.buffer = self.buffer[:size], self.buffer[size:]
        return data

    def tell(self, kind, body):
        message = bytes([kind]) + sized(3, body)
        self.script.update(message)
        self.write(message, 22)

    async def hear(self):
        head = await self.read(4)
        body = await self.read(int.from_bytes(head[1:], "big"))
        self.script.update(head + body)
        if head[0] == 11:
            self.peer = body[-34:-2]
        return head[0], body

    def secrets(self, secret, stage):
        return [
            expand(secret, side + stage + b" traffic", self.script.digest())
            for side in (b"c ", b"s ")
        ]

    def agree(self, mine, theirs):
        secret = mac(
            derived(mac(bytes(32), bytes(32))),
            mine.exchange(X25519PublicKey.from_public_bytes(theirs)),
        )
        self.master = mac(derived(secret), bytes(32))
        return self.secrets(secret, b"hs")

    def prove(self, side, secret):
        self.tell(
            11,
            b"\0"
            + sized(
                3, sized(3, bytes.fromhex("302a300506032b6570032100") + self.key.public) + b"\0\0"
            ),
        )
        self.tell(
            15,
            b"\x08\x07"
            + sized(
                2,
                self.key.key.sign(
                    b" " * 64 + b"TLS 1.3, " + side + b" CertificateVerify\0" + self.script.digest()
                ),
            ),
        )
        self.tell(20, mac(expand(secret, b"finished"), self.script.digest()))

    async def accept(self, choose):
        file, mine = io.BytesIO((await self.hear())[1][34:]), X25519PrivateKey.generate()

        def take(width):
            return file.read(int.from_bytes(file.read(width), "big"))

        session, _, _, offered = take(1), take(2), take(1), extensions(take(2))
        file, names = io.BytesIO(offered[16][2:]), []
        while name := take(1):
            names.append(name.decode())
        self.name = choose(names)
        self.tell(
            2,
            b"\3\3"
            + os.urandom(32)
            + sized(1, session)
            + b"\x13\x01\0"
            + sized(
                2,
                extension(43, b"\3\4")
                + extension(51, b"\0\x1d" + sized(2, mine.public_key().public_bytes_raw())),
            ),
        )
        client, server = self.agree(mine, extensions(offered[51][2:])[0x1D])
        self.use("in", client)
        self.use("out", server)
        self.tell(
            8,
            sized(
                2,
                extension(16, sized(2, sized(1, self.name.encode())))
                + extension(19, b"\2")
                + extension(20, b"\2"),
            ),
        )
        self.tell(13, b"\0" + sized(2, extension(13, sized(2, b"\x08\x07"))))
        self.prove(b"server", server)
        client, server = self.secrets(self.master, b"ap")
        while (await self.hear())[0] != 20:
            pass
        self.use("in", client)
        self.use("out", server)
        return self

    async def connect(self, name):
        mine = X25519PrivateKey.generate()
        offered = [
            (43, b"\2\3\4"),
            (10, b"\0\2\0\x1d"),
            (13, b"\0\2\x08\x07"),
            (19, b"\1\2"),
            (20, b"\1\2"),
            (16, sized(2, sized(1, name.encode()))),
            (51, sized(2, b"\0\x1d" + sized(2, mine.public_key().public_bytes_raw()))),
        ]
        self.tell(
            1,
            b"\3\3"
            + os.urandom(32)
            + b"\0\0\2\x13\x01\1\0"
            + sized(2, b"".join(extension(*one) for one in offered)),
        )
        client, server = self.agree(mine, extensions((await self.hear())[1][40:])[51][4:])
        self.use("in", server)
        self.use("out", client)
        while (await self.hear())[0] != 20:
            pass
        later = self.secrets(self.master, b"ap")
        self.prove(b"client", client)
        self.use("out", later[0])
        self.use("in", later[1])
        return self

    async def frame(self):
        return await self.read(int.from_bytes(await self.read(4), "big"))

    async def send(self, frame):
        self.write(sized(4, frame))
        await self.writer.drain()


# The messages, in Borsh.
u32, u64 = struct.Struct("<I").pack, struct.Struct("<Q").pack


def many(items):
    items = list(items)
    return u32(len(items)) + b"".join(items)


def blobs(items):
    return many(u32(len(b)) + b for b in items)


def holding(ranges=(), id=None, kinds=0):
    return (
        many(u32(a) + u32(b) for a, b in ranges)
        + (b"\1" + bytes.fromhex(id) if id else b"\0")
        + bytes([kinds])
    )


def whole(block):
    return holding([(0, block.end)], block.id)


CATCHING_UP, TAKEN = b"\0", b"\5"


def holdings(held):
    return b"\1" + many(u64(slot) + h for slot, h in held)


def fragments(items):
    return b"\2" + blobs(items)


def proofs(items):
    return b"\3" + many(bytes([kind]) + blobs(parts) for kind, parts in items)


def images(items):
    return b"\4" + blobs(items)


def page(held, listed_below=END):
    return b"\6" + many(u64(slot) + h for slot, h in held) + u64(listed_below) + u64(0)


def far_links(links):
    return b"\7" + many(
        u64(a) + bytes.fromhex(a_id) + u64(b) + bytes.fromhex(b_id)
        for (a, a_id), (b, b_id) in links
    )


class Request:
    def __init__(self, frame):
        self.id, self.body, self.kind, body = (
            frame[:8],
            frame[8:],
            ["Holdings", "Sets", "Proofs", "Chain", "TakeProof", "Blocks", "Images", "FarLinks"][
                frame[8]
            ],
            frame[9:],
        )
        self.slot = int.from_bytes(body[:8], "little")
        if self.kind == "Holdings":
            self.slots = range(self.slot, self.slot + struct.unpack_from("<I", body, 16)[0])
        if self.kind in ("Sets", "Images"):
            self.start, self.end = struct.unpack_from("<II", body, 8)
        if self.kind == "Proofs":
            self.kinds = body[8]
        if self.kind == "Chain":
            self.root, self.indices = body[8:40].hex(), struct.unpack_from("<I", body, 40)[0]
        if self.kind == "Blocks":
            self.runs = list(struct.iter_unpack("<QQ", body[4:]))

    def asks(self, slot):
        return any(a <= slot < b for a, b in self.runs)


def serve(blocks, request):
    """What an honest peer says that holds these blocks, by slot."""
    block = blocks.get(request.slot)
    sets = block.sets if block else []
    if request.kind == "Holdings":
        return holdings((s, whole(blocks[s])) for s in request.slots if s in blocks)
    if request.kind == "Blocks":
        slots = sorted(filter(request.asks, blocks))[:64]
        return page(
            [(s, whole(blocks[s])) for s in slots], slots[-1] + 1 if len(slots) == 64 else END
        )
    if request.kind == "Chain":
        last = next((one for one in sets if one.root == request.root), None)
        return images(
            one.image
            for one in reversed(sets)
            if last and last.end - max(request.indices, 1) < one.end <= last.end
        )
    if request.kind in ("Sets", "Images"):
        sets = [one for one in sets if one.start < request.end and request.start < one.end]
        return (
            images(one.image for one in sets)
            if request.kind == "Images"
            else fragments(f for one in sets for f in one.fragments[1 : one.end - one.start + 1])
        )
    return {"Proofs": proofs([]), "TakeProof": TAKEN, "FarLinks": far_links([])}[request.kind]


class Mock:
    """Takes the place of a member. `await script(request, link)` gives each answer, or None if
    it has written one itself. It takes no greetings."""

    def __init__(self, node, script, version=3):
        self.node, self.script, self.version, self.asked, self.links = (
            node,
            script,
            version,
            collections.Counter(),
            set(),
        )

    async def start(self):
        self.server = await asyncio.start_server(self.attend, self.node.host, 8002)
        return self

    def stop(self):
        self.server.close()
        [link.writer.close() for link in self.links]

    async def attend(self, reader, writer):
        link = Tls(reader, writer, self.node.key)
        self.links.add(link)
        try:
            await link.accept(
                lambda names: next(n for n in names if int(n.split("/")[1]) <= self.version)
            )
            while not link.name.endswith("greeting"):
                request = Request(await link.frame())
                self.asked[request.kind] += 1
                if (answer := await self.script(request, link)) is not None:
                    await link.send(request.id + answer)
        except (OSError, asyncio.IncompleteReadError):
            pass
        finally:
            writer.close()
            self.links.discard(link)


def honest(blocks):
    async def script(request, link):
        return serve(blocks, request)

    return script


async def far(node, peers, delay):
    """From its next start on, the node calls these peers through a TCP proxy that adds `delay`
    seconds each way."""

    async def carry(reader, writer):
        queue = asyncio.Queue(64)

        async def write():
            try:
                while (item := await queue.get())[1]:
                    await sleep(item[0] + delay - now())
                    writer.write(item[1])
                    await writer.drain()
            except OSError:
                pass
            finally:
                writer.close()

        task = asyncio.ensure_future(write())
        try:
            while data := await reader.read(1 << 18):
                await queue.put((now(), data))
        except OSError:
            pass
        await queue.put((0, b""))
        await task

    text = (node.net.folder / "peers.txt").read_text()
    for peer in peers:

        async def attend(reader, writer, peer=peer):
            try:
                theirs = await asyncio.open_connection(peer.host, 8002, local_addr=(node.host, 0))
            except OSError:
                return writer.close()
            await asyncio.gather(carry(reader, theirs[1]), carry(theirs[0], writer))

        host = node.net.new_address()
        await asyncio.start_server(attend, host, 8002)
        text = text.replace(f" {peer.host}:", f" {host}:")
    (node.folder / "peers.txt").write_text(text)
    node.flags["peers"] = node.folder / "peers.txt"
