"""Readers open a reflection call on each connection and read no answer, so the node stops
reading its request.
They go on sending it in DATA frames of `size` bytes, within the flow control window, each
followed by 16 kB of a frame type that HTTP/2 ignores. With `local` they use the Unix socket.
Exit 1 if the process grows by more than that port's part of `memory-limit` (60 MiB, or 104 MiB
for the socket). The control leaves the ignored frames out.

Options: size=180 connections=44 addresses=2 local=0 limit=512
"""

import asyncio
import os
import struct

from rigs.api import field
from rigs.basics import CONTROL, opt, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import has_ended, last_said, peak_mib
from rigs.http2 import PREFACE, call_head, frame
from rigs.mock_peer import sized


async def case(net):
    leaders(net, 4, 4)
    size, limit, token = opt("size", 180), opt("limit", 512), os.urandom(16).hex()
    (net.folder / "read").write_text(token)
    node = Node(net, "node", log_limit="64MiB", memory_limit=f"{limit}MiB")
    node.flags |= dict(api_listen=f"{node.host}:8010", api_read_token_file=net.folder / "read")
    await net.start([node])
    before, closed = peak_mib(node), 0
    question = b"\0" + sized(4, field(4, b"keelway.v1.Keelway"))
    frames = (
        frame(0, 0, 1, bytes(size)) + frame(0x50, 0, 0, bytes(opt("filler", 16384))) * (not CONTROL)
    ) * min(20000, 128000 // max(size, 1))
    for n in range(opt("connections", 44)):
        reader, writer = await (
            asyncio.open_unix_connection(node.data / "api.sock")
            if opt("local", 0)
            else asyncio.open_connection(
                node.host, 8010, local_addr=(f"127.0.2.{1 + n % opt('addresses', 2)}", 0)
            )
        )
        net.consumers.append(writer)
        writer.write(
            PREFACE
            + frame(4, 0, 0, struct.pack(">HI", 4, 0))
            + frame(
                1,
                4,
                1,
                call_head("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", token),
            )
        )
        await reader.read(9)
        writer.write(frame(4, 1, 0, b""))
        for _ in range(4):
            writer.write(frame(0, 0, 1, question * 4))
            await sleep(0.005)
        try:
            writer.write(frames)
            await asyncio.wait_for(writer.drain(), 10)
        except OSError:
            closed += 1
        if peak_mib(node) > 2 * limit:
            break
    await sleep(1)
    assert not has_ended(node), last_said(node)
    net.say(
        f"{n + 1} connections, {closed} closed by the node: from {before} MiB to "
        f"{peak_mib(node)} MiB, with a limit of {limit} MiB"
    )
    return peak_mib(node) - before > (104 if opt("local", 0) else 60)


main(case)
