"""A client makes 2,000 calls on one connection. Like HAProxy and nginx, it marks a header of each
as one to index, and never changes the table's size.

Exit 1 if the node hangs up. control=1 marks no header.
"""

import asyncio

from rigs.basics import CONTROL
from rigs.chains import lone
from rigs.cluster import main
from rigs.http2 import PREFACE, call_head, frame


async def case(net):
    node = await lone(net, owners=1)
    reader, writer = await asyncio.open_unix_connection(node.data / "api.sock")
    head = call_head("Status") if CONTROL else b"\x40" + call_head("Status")[1:]
    writer.write(PREFACE + frame(8, 0, 0, (1 << 30).to_bytes(4, "big")))
    for stream in range(1, 4000, 2):
        writer.write(frame(1, 4, stream, head) + frame(0, 1, stream, bytes(5)))
        kind = flags = 0
        while not (kind == 1 and flags & 1):
            try:
                *length, kind, flags = (await reader.readexactly(9))[:5]
                await reader.readexactly(int.from_bytes(length, "big"))
            except (OSError, EOFError):
                net.say(f"the node hung up at call {stream // 2}")
                return True
            if (kind, flags) == (4, 0):
                writer.write(frame(4, 1, 0, b""))
    return False


main(case)
