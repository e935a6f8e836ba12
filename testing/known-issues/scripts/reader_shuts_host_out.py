"""One address makes one call with the read token, and then opens `rate` silent connections a
second.
The host, at another address and 20 ms away, then calls `keelway status` ten times over TLS. With
`entries` both use the port for entries, where the first call needs no token.
Exit 1 if over one of the calls fails. In the control the silent address makes no call first.

Options: rate=100 entries=0
"""

import asyncio
import collections
import os
import socket
import subprocess

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import has_ended
from rigs.http2 import PREFACE, call_head, frame
from rigs.remote import make_certificate


async def case(net):
    leaders(net, 4, 4)
    at, entries = net.folder, opt("entries", 0)
    node = Node(net, "node", log_limit="64MiB")
    port = 8010 + entries
    make_certificate(at, f"IP:{node.host}")
    for name in ("read", "host"):
        (at / name).write_text(os.urandom(32).hex())
    node.flags |= dict(
        api_listen=f"{node.host}:8010",
        entries_listen=f"{node.host}:8011",
        api_cert_file=at / "api.pem",
        api_key_file=at / "api.key",
        api_read_token_file=at / "read",
        api_host_token_file=at / "host",
    )
    await net.start([node])

    async def machine(source, own_port, delay=0.01):
        """A port through which the node sees `source`, with the delay of a real link: the
        caller's first bytes arrive with the end of TCP's handshake."""

        async def pipe(reader, writer, first):
            loop = asyncio.get_running_loop()
            try:
                while data := await reader.read(1 << 16):
                    loop.call_later(
                        first, lambda data=data: writer.is_closing() or writer.write(data)
                    )
                    first = delay
            except OSError:
                pass
            loop.call_later(delay + 0.001, writer.close)

        async def serve(reader, writer):
            far_reader, far_writer = await asyncio.open_connection(
                node.host, port, local_addr=(source, 0)
            )
            net.consumers.append(
                asyncio.gather(pipe(reader, far_writer, 0), pipe(far_reader, writer, delay))
            )

        net.consumers.append(await asyncio.start_server(serve, node.host, own_port))
        return own_port

    async def status(own_port, token):
        process = await asyncio.create_subprocess_exec(
            "timeout",
            "5",
            net.binary,
            "status",
            "--json",
            "--api",
            f"https://{node.host}:{own_port}",
            "--token-file",
            at / token,
            "--ca-file",
            at / "api.pem",
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        out, err = await process.communicate()
        return "ok" if b"uptime" in out else (err or out).decode().strip()[-150:]

    async def subscribe(own_port, _):
        """It calls once it has the server's settings, as gRPC's own clients do."""
        reader, writer = await asyncio.open_connection(node.host, own_port)
        writer.write(PREFACE)
        try:
            while True:
                head = await asyncio.wait_for(reader.readexactly(9), 5)
                await reader.readexactly(int.from_bytes(head[:3], "big"))
                if head[3:5] == b"\4\0":
                    writer.write(
                        frame(1, 4, 1, call_head("/shredstream.ShredstreamProxy/SubscribeEntries"))
                        + frame(0, 1, 1, bytes(5))
                    )
                if head[3] == 1:
                    return "refused" if head[4] & 1 else "ok"
        except (OSError, EOFError):
            return "closed"
        finally:
            writer.close()

    call, readers, hosts = (
        subscribe if entries else status,
        await machine("127.0.2.1", 9001),
        await machine("127.0.2.2", 9002),
    )
    if not CONTROL:
        assert (answer := await call(readers, "read")) == "ok", answer

    async def keep_silent():
        held = collections.deque(maxlen=100)
        while True:
            held.append(
                socket.create_connection((node.host, port), source_address=("127.0.2.1", 0))
            )
            await sleep(1 / opt("rate", 100))

    silent = asyncio.ensure_future(keep_silent())
    await sleep(2)
    answers = collections.Counter([await call(hosts, "host") for _ in range(10)])
    assert not silent.done() and not has_ended(node)
    net.say("the other address's calls:", dict(answers))
    return answers["ok"] < 9


main(case)
