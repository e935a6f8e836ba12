"""One address keeps 32 silent connections to the port for entries. Then `clients` addresses, which
have each made a good call before, connect again at once, and call 0.1 s later.
Exit 1 if one is closed, though the silent address has far more. The control has 16 clients.

Options: clients=20
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.http2 import PREFACE, call_head, frame
from rigs.remote import ENTRIES_PORT, open_ports


async def case(net):
    leaders(net, 4, 4)
    node = Node(net, "node", log_limit="64MiB")
    open_ports(net, [node], api=False, entries=True)
    await net.start([node])

    def connect(source):
        return asyncio.open_connection(node.host, ENTRIES_PORT, local_addr=(source, 0))

    async def subscribe(source):
        reader, writer = await connect(source)
        await sleep(0.1)
        head = call_head("/shredstream.ShredstreamProxy/SubscribeEntries")
        writer.write(PREFACE + frame(1, 4, 1, head) + frame(0, 1, 1, bytes(5)))
        try:
            while True:
                head = await asyncio.wait_for(reader.readexactly(9), 5)
                await reader.readexactly(int.from_bytes(head[:3], "big"))
                if head[3] == 1:
                    return "refused" if head[4] & 1 else "ok"
        except (OSError, EOFError):
            return "closed"
        finally:
            writer.close()

    sources = [f"127.0.2.{1 + n}" for n in range(16 if CONTROL else opt("clients", 20))]
    assert set(await asyncio.gather(*map(subscribe, sources))) == {"ok"}
    await sleep(1)
    _silent = [await connect("127.0.3.1") for _ in range(32)]
    answers = await asyncio.gather(*map(subscribe, sources))
    net.say({it: answers.count(it) for it in set(answers)})
    return "closed" in answers


main(case)
