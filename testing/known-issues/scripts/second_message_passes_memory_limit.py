"""A `Follow` call has an empty request, and after it a second message of 4 MiB of empty entries.
The node counts the entries of the first message only, and its gRPC library decodes both.
Exit 1 if the process grows by more than that port's part of `memory-limit` (60 MiB, or 104 MiB
for the socket). The control sends the large message alone, which is refused.

Options: role=read|local limit=256 method=Follow calls=1 entries=2000000 alone=0
"""

import asyncio

import grpc

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import has_ended, peak_mib
from rigs.remote import channel, open_ports


async def case(net):
    leaders(net, 4, 4)
    role, method, limit = opt("role", "read"), opt("method", "Follow"), opt("limit", 256)
    node = Node(net, "node", log_limit="64MiB", memory_limit=f"{limit}MiB", owners=1)
    if role != "local":
        open_ports(net, [node])
    await net.start([node])
    before = peak_mib(node)
    entry = dict(SubmitFragments=b"\x0a\0", Subscribe=b"\x32\0", History=b"\x1a\0")
    large = entry.get(method, b"\x12\0") * opt("entries", 2_000_000)

    async def call():
        async with channel(node, role) as way:
            messages = [large] if CONTROL or opt("alone", 0) else [b"", large]
            try:
                await way.stream_stream(f"/keelway.v1.Keelway/{method}")(iter(messages)).read()
            except grpc.RpcError as error:
                return error.details()
            return "ok"

    answers = await asyncio.gather(*(call() for _ in range(opt("calls", 1))))
    await sleep(0.5)
    assert not has_ended(node)
    net.say(f"{answers}: from {before} MiB to {peak_mib(node)} MiB, with a limit of {limit} MiB")
    return peak_mib(node) - before > (104 if role == "local" else 60)


main(case)
