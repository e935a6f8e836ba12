"""HTTP/2 frames, for clients that gRPC's libraries would not allow."""

import asyncio
import struct

from rigs.api import varint


def frame(kind, flags, stream, body):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


def call_head(method, token=None):
    def text(s):
        return (bytes([len(s)]) if len(s) < 127 else b"\x7f" + varint(len(s) - 127)) + s.encode(
            "latin1"
        )

    headers = {
        ":method": "POST",
        ":scheme": "http",
        ":path": method if "/" in method else "/keelway.v1.Keelway/" + method,
        ":authority": "localhost",
        "content-type": "application/grpc",
        "te": "trailers",
    } | ({"authorization": "Bearer " + token} if token else {})
    return b"".join(b"\0" + text(k) + text(v) for k, v in headers.items())


PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"")


async def call_over_tcp(
    node, method, message=b"", token=None, patience=0.1, port=8010, source="127.0.2.1"
):
    """One call of under 16 kB over TCP. Returns the bytes that came in time, or None if the
    connection was closed."""
    reader, writer = await asyncio.open_connection(node.host, port, local_addr=(source, 0))
    got = bytearray()

    async def call():
        writer.write(
            PREFACE
            + frame(1, 4, 1, call_head(method, token))
            + frame(0, 1, 1, b"\0" + struct.pack(">I", len(message)) + message)
        )
        while True:
            head = await reader.readexactly(9)
            data = await reader.readexactly(int.from_bytes(head[:3], "big"))
            if head[3] == 0:
                got.extend(data)
            if head[3] == 1 and head[4] & 1 or head[3] in (3, 7):
                return

    try:
        async with asyncio.timeout(patience):
            await call()
    except TimeoutError:
        pass
    except (OSError, EOFError):
        return None
    finally:
        writer.close()
    return bytes(got)
