"""A leader on another machine submits its block with the host's token, and keeps three calls
open as docs/leading.md says.
how=far: the node is 20 ms away, on a link without a rate limit. A 4 MB block takes several
slots, since only 128 KiB may be on the way.
how=large: there is no delay, and the calls have nearly 4 MiB each. Some are refused as `busy`.
The control makes them on the Unix socket.

Options: how=far|large
"""

import asyncio

import grpc

from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep, until
from rigs.blocks import Key, Version
from rigs.cluster import Node, main
from rigs.remote import API_PORT, channel, load_api, open_ports, refusal

pb, stubs = load_api()


async def case(net):
    key, is_far, control = Key("leader"), opt("how", "far") == "far", CONTROL
    net.schedule(lambda slot: key)
    node = Node(net, "node", tip="host")
    block, step = Version(key, FIRST, None, sets=130 if is_far else 450, k=32), 12 if is_far else 50
    open_ports(net, [node])
    await node.start()
    await node.set_tip(FIRST)
    await until(node.ready, 10)

    async def carry(reader, writer):
        queue = asyncio.Queue()

        async def deliver():
            while True:
                due, data = await queue.get()
                await sleep(max(0, due - now()))
                writer.write(data)

        task = asyncio.ensure_future(deliver())
        while data := await reader.read(1 << 20):
            queue.put_nowait((now() + (0 if control else opt("ms", 20) / 2000), data))
        task.cancel()

    async def serve(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(node.host, API_PORT)
        await asyncio.gather(
            carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True
        )

    await asyncio.start_server(serve, node.host, API_PORT + 1)
    requests, refused = (
        [
            pb.SubmitFragmentsRequest(fragments=block.fragments(at, at + step))
            for at in range(0, len(block.sets), step)
        ],
        [],
    )
    async with channel(
        node, "local" if control and not is_far else "host", API_PORT + is_far
    ) as way:
        stub, calls = stubs.KeelwayStub(way), len(requests)
        await stub.Status(pb.StatusRequest())
        began = now()

        async def submit():
            while requests:
                try:
                    await stub.SubmitFragments(requests.pop(0))
                except grpc.RpcError as error:
                    refused.append(f"{refusal(error)}: {error.details()}")

        await asyncio.gather(submit(), submit(), submit())
        took = now() - began
    net.say(
        f"a block of {len(block.data()) / 1e6:.0f} MB took {took:.2f} s; {len(refused)} of "
        f"{calls} calls were refused {refused[:1]}"
    )
    return refused or is_far and took > 2 * SLOT_S


main(case)
