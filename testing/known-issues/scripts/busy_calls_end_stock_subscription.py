"""Stock grpcio has a subscription. The program is at its limit of open calls, and makes Status
calls on the same channel, one at a time, which the node answers with `busy`. It uses grpcio's
streaming form of a call, which sends the message after the headers.

Exit 1 if the subscription ends. control=1: the program is not at its limit.

Options: seconds=40
"""

import asyncio
import collections
import os
import threading
import time

import grpc as stock

from rigs.basics import now, opt, sleep
from rigs.chains import chain, leaders
from rigs.cluster import Node, main


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    await net.start([node])
    chain(net, [node])
    os.chdir(node.data)
    ended = []

    def channel():
        return stock.insecure_channel(
            "unix:api.sock",
            [("grpc.default_authority", "localhost"), ("grpc.use_local_subchannel_pool", 1)],
        )

    one, other = channel(), channel()
    events = one.unary_stream("/keelway.v1.Keelway/Subscribe")(b"\x0a\0")
    await asyncio.to_thread(next, events)

    def read():
        try:
            [None for _ in events]
        except stock.RpcError as error:
            ended.append((error.code().name, error.details()[-120:]))

    threading.Thread(target=read, daemon=True).start()
    status, answers = one.stream_unary("/keelway.v1.Keelway/Status"), collections.Counter()

    def calls():
        # A call that nothing refers to is cancelled.
        _held = [
            other.unary_stream("/grpc.health.v1.Health/Watch")(b"")
            for _ in range(100 if opt("control", 0) else 191)
        ]
        time.sleep(1)
        began = now()
        while now() < began + opt("seconds", 40) and not ended:
            try:
                status(iter([b""]), timeout=5)
                answers["OK"] += 1
            except stock.RpcError as error:
                answers[error.code().name] += 1

    await asyncio.to_thread(calls)
    await sleep(2)
    net.say("answers:", dict(answers), "| the subscription ended:", ended)
    return ended


main(case)
