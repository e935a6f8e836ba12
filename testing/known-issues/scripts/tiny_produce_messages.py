"""A host sends 600 `Produce` messages of one byte at once, each in a frame of its own.

Exit 1 if the node closes the connection. With control=1, each has 64 bytes.
"""

import asyncio
import struct

from rigs.api import field, number_field
from rigs.basics import CONTROL
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.http2 import PREFACE, call_head, frame

DATA, HEADERS, GO_AWAY = 0, 1, 7
END_STREAM, END_HEADERS = 1, 4
ROOTS_TAG = 0x12


def message(body):
    return frame(DATA, 0, 1, b"\0" + struct.pack(">I", len(body)) + body)


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    net.flags = dict(tip="host", owners=1, log_limit="256MiB")
    node = Node(net, "node")
    await net.start([node])
    await node.set_tip(10)
    reader, writer = await asyncio.open_unix_connection(str(node.data / "api.sock"))
    begin = message(field(1, number_field(1, 10) + field(2, key.public)))
    pieces = message(field(3, bytes(64 if CONTROL else 1))) * 600
    end = message(number_field(5, 1))
    writer.write(PREFACE + frame(HEADERS, END_HEADERS, 1, call_head("Produce")))
    writer.write(begin + pieces + end)
    while True:
        head = await reader.readexactly(9)
        kind, body = head[3], await reader.readexactly(int.from_bytes(head[:3], "big"))
        assert not (kind == HEADERS and head[4] & END_STREAM), "the call was refused"
        if kind == GO_AWAY:
            net.say(body[8:].decode())
            return True
        while kind == DATA and body:
            if body[5] == ROOTS_TAG:
                return False
            body = body[5 + int.from_bytes(body[1:5], "big") :]


main(case)
