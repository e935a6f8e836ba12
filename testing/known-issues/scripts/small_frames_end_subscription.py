"""A plain HTTP/2 client (needs the package h2) has a subscription, and makes Status calls on the
same connection. It sends each request's headers, message and end as three frames. how=refused:
the program is at its limit of open calls, so the node answers each call with `busy`. It makes
one call at a time, and the message follows the headers by 1 ms. how=paused: the node is paused,
while CALLS calls are sent and cancelled.

Exit 1 if the node closes the connection. control=1: no call is refused, and no pause.

Options: how=refused|paused calls=600
"""

import asyncio
import collections
import socket
import struct
import time

import h2.connection
import h2.events

from rigs.basics import opt
from rigs.chains import chain, leaders
from rigs.cluster import Node, main


class Client:
    def __init__(self, node):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.connect(str(node.data / "api.sock"))
        self.socket.settimeout(5)
        self.h2 = h2.connection.H2Connection()
        self.h2.initiate_connection()
        self.closed, self.answers, self.done = None, collections.Counter(), set()
        self.flush()
        self.read()

    def flush(self):
        self.socket.sendall(self.h2.data_to_send())

    def begin(self, path):
        stream = self.h2.get_next_available_stream_id()
        self.h2.send_headers(
            stream,
            [
                (":method", "POST"),
                (":scheme", "http"),
                (":path", path),
                (":authority", "localhost"),
                ("content-type", "application/grpc"),
                ("te", "trailers"),
            ],
        )
        return stream

    def finish(self, stream, message=b""):
        self.h2.send_data(stream, b"\0" + struct.pack(">I", len(message)) + message)
        self.h2.end_stream(stream)

    def read(self):
        if not (data := self.socket.recv(1 << 20)):
            self.closed = self.closed or "end of file"
            return
        for event in self.h2.receive_data(data):
            if isinstance(event, h2.events.ConnectionTerminated):
                self.closed = (event.error_code, event.additional_data)
                return
            if isinstance(event, h2.events.DataReceived):
                self.h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
            if b"grpc-status" in (headers := dict(getattr(event, "headers", []))):
                self.answers[headers.get(b"keelway-error", b"ok").decode()] += 1
                self.done.add(event.stream_id)


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    await net.start([node])
    chain(net, [node])
    how, status = (
        "none" if opt("control", 0) else opt("how", "refused"),
        "/keelway.v1.Keelway/Status",
    )

    def calls():
        one, other = Client(node), Client(node)
        one.finish(one.begin("/keelway.v1.Keelway/Subscribe"), b"\x0a\0")
        one.flush()
        for _ in range(191 * (how == "refused")):
            other.finish(other.begin("/grpc.health.v1.Health/Watch"))
            other.flush()
        time.sleep(1)
        one.read()
        one.flush()
        try:
            if how == "paused":
                node.pause()
                for _ in range(0, opt("calls", 600), group := opt("group", 199)):
                    streams = [one.begin(status) for _ in range(group)]
                    for stream in streams:
                        one.h2.send_data(stream, bytes(5))
                    for stream in streams:
                        one.h2.reset_stream(stream, 8)
                one.flush()
                node.resume()
                time.sleep(1)
            for _ in range(3 if how == "paused" else opt("calls", 600)):
                stream = one.begin(status)
                one.flush()
                time.sleep(0.001)
                one.finish(stream)
                one.flush()
                while stream not in one.done and not one.closed:
                    one.read()
                if one.closed:
                    break
        except (BrokenPipeError, ConnectionResetError):
            while not one.closed:
                one.read()
        net.say("answers:", dict(one.answers), "| the connection was closed:", one.closed)
        return one.closed

    return await asyncio.to_thread(calls)


main(case)
