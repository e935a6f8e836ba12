"""A client with one remote node must not wait for ever on a dead connection.

how=proxy: the connection goes through a TCP proxy, whose way to the node dies without a word.
how=firewall: no proxy. A firewall forgets the connection while the client works off a backlog.
New connections work throughout. control=1: the proxy hangs up, or the client has no backlog.
"""

import asyncio
import subprocess

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.cluster import Node, light, main

HOW = opt("how", "proxy")


async def case(net):
    light(net)
    node = Node(net, "node", memory_limit="400MiB", api_listen="127.0.0.1:8010")
    net.schedule(lambda slot: node.key)
    await net.start([node])
    backs, fronts = [], []

    async def pipe(reader, writer):
        while data := await reader.read(1 << 16):
            writer.write(data)

    async def serve(reader, writer):
        back_reader, back_writer = await asyncio.open_connection("127.0.0.1", 8010)
        backs.append(back_writer.get_extra_info("sockname")[1])
        fronts.append(writer)
        await asyncio.gather(
            pipe(reader, back_writer), pipe(back_reader, writer), return_exceptions=True
        )

    await asyncio.start_server(serve, "127.0.0.1", 8011)
    out, port = net.folder / "out", 8011 if HOW == "proxy" else 8010
    client = subprocess.Popen(
        [net.binary, "follow", "--json", "--api", f"http://127.0.0.1:{port}"],
        stdout=out.open("w"),
        stderr=(net.folder / "err").open("w"),
    )

    async def give(**shape):
        block = net.block(max(net.tip(), net.head.slot if net.head else 0) + 1, **shape)
        for one in block.sets:
            assert await node.submit(one.fragments)
        return block

    def has(block):
        return block.id in out.read_text()

    await sleep(1)
    # HTTP/2 tells of free room after 4 MiB, so the next block makes the client speak.
    block = await give(sets=85 if HOW == "firewall" else 3, k=32)
    await until(lambda: has(block), 10)
    if HOW == "firewall":
        lines = subprocess.check_output(["ss", "-Htn", "dport", "=", ":8010"], text=True)
        backs = [int(lines.split()[3].split(":")[1])]
        if not CONTROL:
            client.send_signal(19)
            await give(sets=60, k=32)
            await sleep(0.5)
    net.rules("forgot", f"tcp sport {backs[0]} drop", f"tcp dport {backs[0]} drop")
    client.send_signal(18)
    if CONTROL and fronts:
        fronts[0].close()
    began, block = now(), await give()
    went_on = await within(lambda: has(block), opt("wait", 75))
    net.say(
        "the next block came:",
        went_on,
        f"after {now() - began:.0f} s;",
        (net.folder / "err").read_text(),
    )
    net.say(subprocess.check_output(["ss", "-Htno", "dport", "=", ":8010"], text=True))
    return not went_on


main(case)
