"""On each of many connections, a local program makes calls whose `:path` goes into HPACK's table.
Each is followed by 16 kB of a frame type that HTTP/2 ignores, which the control leaves out.

Exit 1 if the process grows by more than those connections are charged.
With empties=N, the program empties the table at its Nth call, and the node may close no connection.
"""

import asyncio

from rigs.basics import CONTROL, opt
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import peak_mib
from rigs.http2 import PREFACE, frame

CONNECTIONS = 96
CHARGED_MIB = CONNECTIONS / 2
# POST, http, and the path "/" as a new entry of the table.
HEAD = b"\x83\x86\x44\x01/"
EMPTY_TABLE = b"\x20"
CALLS = 110
PING, PONG = (frame(6, flags, 0, b"the last") for flags in (0, 1))


async def case(net):
    leaders(net, 4, 4)
    node = Node(net, "node", log_limit="64MiB")
    await net.start([node])
    before = peak_mib(node)
    filler = frame(0x50, 0, 0, bytes(16384)) * (not CONTROL)
    heads = [EMPTY_TABLE * (nth + 1 == opt("empties", 0)) + HEAD for nth in range(CALLS)]
    closed = 0
    for _ in range(CONNECTIONS):
        reader, writer = await asyncio.open_unix_connection(node.data / "api.sock")
        net.consumers.append(writer)
        writer.write(PREFACE + frame(4, 0, 0, b""))
        await reader.read(9)
        writer.writelines(frame(1, 5, 1 + 2 * nth, head) + filler for nth, head in enumerate(heads))
        writer.write(PING)
        try:
            await asyncio.wait_for(reader.readuntil(PONG), 30)
        except (OSError, EOFError):
            closed += 1
    net.say(f"from {before} MiB to {peak_mib(node)} MiB, and {closed} connections were closed")
    return peak_mib(node) - before > CHARGED_MIB or (closed and opt("empties", 0))


main(case)
