"""Clients of the gRPC API."""

import asyncio
import struct


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    return varint(number << 3 | 2) + varint(len(value)) + value


def number_field(number, value):
    return varint(number << 3) + varint(value)


def fields(data):
    out, at = {}, 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            byte = data[at]
            at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while at < len(data):
        tag = number()
        if tag & 7 == 0:
            out[tag >> 3] = number()
        else:
            size = number() if tag & 7 == 2 else 8 if tag & 7 == 1 else 4
            out[tag >> 3] = data[at : at + size]
            at += size
    return out


async def grpc(path, method, message=b"", patience=3):
    """The reply's bytes, False if refused, None if there was no answer."""

    def frame(kind, flags, stream, body):
        return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body

    async def call():
        reader, writer = await asyncio.open_unix_connection(str(path))
        try:
            headers = {
                ":method": "POST",
                ":scheme": "http",
                ":path": "/keelway.v1.Keelway/" + method,
                ":authority": "localhost",
                "content-type": "application/grpc",
                "te": "trailers",
            }
            head = b"".join(
                b"\0%c%s%c%s" % (len(k), k.encode(), len(v), v.encode()) for k, v in headers.items()
            )
            writer.write(
                b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(1, 4, 1, head)
            )
            body, room, reply = (
                b"\0" + struct.pack(">I", len(message)) + message,
                [65535, 65535],
                None,
            )
            while True:
                while body and min(room) > 0:
                    part, body = body[: min(16384, *room)], body[min(16384, *room) :]
                    room = [r - len(part) for r in room]
                    writer.write(frame(0, not body, 1, part))
                head = await reader.readexactly(9)
                data = await reader.readexactly(int.from_bytes(head[:3], "big"))
                kind, flags, stream = struct.unpack(">BBI", head[3:])
                if kind == 4 and not flags & 1:
                    room[1] += sum(v - 65535 for k, v in struct.iter_unpack(">HI", data) if k == 4)
                    writer.write(frame(4, 1, 0, b""))
                elif kind == 8:
                    room[stream] += int.from_bytes(data, "big")
                elif kind == 0:
                    reply = (reply or b"") + data
                elif kind == 1 and flags & 1:
                    return False if reply is None else reply[5:]
                elif kind in (3, 7):
                    return None
        finally:
            writer.close()

    try:
        # `wait_for` drops a cancellation that comes with the answer, and a leader would go on.
        async with asyncio.timeout(patience):
            return await call()
    except (TimeoutError, OSError, asyncio.IncompleteReadError):
        return None


def repeated(data, number):
    """Each value of one length-delimited field, in a message that has only those and varints."""
    out, at = [], 0

    def read():
        nonlocal at
        value = shift = 0
        while True:
            byte = data[at]
            at += 1
            value |= (byte & 127) << shift
            shift += 7
            if byte < 128:
                return value

    while at < len(data):
        tag, size = read(), read()
        if tag & 7 == 2:
            out += [data[at : at + size]] * (tag >> 3 == number)
            at += size
    return out


KINDS = dict(
    zip(
        range(4, 13),
        ["range", "block", "abandoned", "conflict", "drop", "overload", "restart", "gap", "late"],
        strict=False,
    )
)


class Stock:
    """One subscription through grpcio with its default settings. `start` is "oldest", "live", a
    slot or a cursor."""

    def __init__(self, node, start, gap_if_too_old=False):
        import threading

        import grpc

        request = {"oldest": b"\x0a\0", "live": b"\x12\0"}.get(start) or (
            b"\x18" + varint(start)
            if isinstance(start, int)
            else b"\x22" + varint(len(start)) + start.encode()
        )
        self.events, self.cursor, self.error, self.largest = [], None, None, 0
        self.channel = grpc.insecure_channel(
            f"unix:{node.data}/api.sock",
            [("grpc.default_authority", "localhost"), ("grpc.use_local_subchannel_pool", 1)],
        )
        self.call = self.channel.unary_stream("/keelway.v1.Keelway/Subscribe")(
            request + b"\x28\x01" * gap_if_too_old
        )

        def read():
            try:
                for batch in self.call:
                    self.largest = max(self.largest, len(batch))
                    for event in map(fields, repeated(batch, 1)):
                        number = next(n for n in KINDS if n in event)
                        body = fields(event[number])
                        kind = KINDS[number]
                        self.events.append(
                            dict(
                                event=kind,
                                seq=event.get(1, 0),
                                slot=body.get(1, 0),
                                last=body.get(2 if kind == "gap" else 1, 0),
                                reason=body[2].decode() if kind == "abandoned" else "",
                                is_doubted_late=kind == "late" and 5 in body,
                            )
                        )
                    self.cursor = repeated(batch, 2)[0].decode()
            except grpc.RpcError as error:
                self.error = f"{error.code().name}: {error.details()}"

        threading.Thread(target=read, daemon=True).start()

    def close(self):
        self.call.cancel()
        self.channel.close()
        return self.cursor

    def slots(self, *kinds):
        return {
            s
            for e in list(self.events)
            if e["event"] in kinds
            for s in range(e["slot"], e["last"] + 1)
        }

    def ended(self):
        return self.slots("block", "abandoned", "gap")


def epoch_led_by_last(staked: list, slots: int) -> bytes:
    """A `SetEpoch` request from slot 0 on, in which these keys have equal stakes."""
    stakes = b"".join(field(2, field(1, key.public) + b"\x10\x01") for key in staked)
    return stakes + field(3, varint(len(staked) - 1) * slots)


def epoch_request(first, stakes, leaders, slot_ms=None):
    """A `SetEpoch` request. `stakes` maps keys to stakes, and `leaders` has a key for each slot."""
    places = {key: varint(at) for at, key in enumerate(stakes)}
    validators = b"".join(
        field(2, field(1, key.public) + number_field(2, stake)) for key, stake in stakes.items()
    )
    request = (
        number_field(1, first) + validators + field(3, b"".join(places[key] for key in leaders))
    )
    return request + (number_field(4, slot_ms) if slot_ms else b"")
