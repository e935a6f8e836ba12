"""On each of many connections, a local program makes calls whose `:path` goes into HPACK's table.
Each is followed by 16 kB of a frame type that HTTP/2 ignores, which the control leaves out.

Exit 1 if the process grows by more than those connections are charged.
"""

import asyncio

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import peak_mib
from rigs.http2 import PREFACE, frame

CONNECTIONS = 96
CHARGED_MIB = CONNECTIONS / 2
# POST, http, and the path "/" as a new entry of the table.
HEAD = b"\x83\x86\x44\x01/"


async def case(net):
    leaders(net, 4, 4)
    node = Node(net, "node", log_limit="64MiB")
    await net.start([node])
    before = peak_mib(node)
    filler = frame(0x50, 0, 0, bytes(16384)) * (not CONTROL)
    for _ in range(CONNECTIONS):
        reader, writer = await asyncio.open_unix_connection(node.data / "api.sock")
        net.consumers.append(writer)
        writer.write(PREFACE + frame(4, 0, 0, b""))
        await reader.read(9)
        writer.writelines(frame(1, 5, 1 + 2 * nth, HEAD) + filler for nth in range(110))
        try:
            await asyncio.wait_for(writer.drain(), 10)
        except OSError:
            net.say("the node has closed a connection")
    await sleep(1)
    net.say(f"from {before} MiB to {peak_mib(node)} MiB")
    return peak_mib(node) - before > CHARGED_MIB


main(case)
