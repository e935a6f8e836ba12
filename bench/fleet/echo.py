"""Times datagrams between machines, by the kernel's receive times. Times are Unix microseconds."""

import socket
import struct
import threading
import time
from contextlib import suppress
from typing import NamedTuple

SO_TIMESTAMPNS = 35
SO_RCVBUFFORCE = 33
FRAGMENT_BYTES = 1248
QUESTION, ANSWER, BURST = range(3)
# Kind, the host that was asked, three times, and the answering host's `start`.
MESSAGE = struct.Struct("<BHqqqq")
TIMESPEC = struct.Struct("qq")


class Ping(NamedTuple):
    """`sent` and `back` are by this machine's clock, and the two between by that of `host`."""

    host: int
    sent: int
    received: int
    answered: int
    back: int

    @property
    def round_trip(self) -> int:
        return self.back - self.sent - (self.answered - self.received)

    @property
    def offset(self) -> int:
        """How far the other clock is ahead, if both ways took equally long."""
        return self.received - self.sent - self.round_trip // 2


def now() -> int:
    return time.time_ns() // 1000


def sleep_until(moment: int) -> None:
    time.sleep(max(0, moment - now()) / 1e6)


class Echo:
    """Answers other machines, and collects their answers and bursts."""

    def __init__(self, hosts: list[str], port: int) -> None:
        self.addresses = [(socket.gethostbyname(host), port) for host in hosts]
        self.pings: list[Ping] = []
        # When each burst began at its sender, and when a datagram of it came.
        self.bursts: list[tuple[int, int]] = []
        # When the test begins. Host 0 chooses it, and the others learn it from its answers.
        self.start = 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
        self.socket.bind(("0.0.0.0", port))
        threading.Thread(target=self.receive, daemon=True).start()

    def ping(self, host: int) -> None:
        self.send(MESSAGE.pack(QUESTION, host, now(), 0, 0, 0), self.addresses[host])

    def burst(self, copies: int) -> None:
        """Sends each machine so many datagrams of a fragment's size, as a relay does."""
        message = MESSAGE.pack(BURST, 0, now(), 0, 0, 0).ljust(FRAGMENT_BYTES)
        for address in self.addresses * copies:
            self.send(message, address)

    def send(self, message: bytes, to: tuple[str, int]) -> None:
        # A machine that is down or cut off is a lost datagram.
        with suppress(OSError):
            self.socket.sendto(message, to)

    def receive(self) -> None:
        while True:
            data, control, _, sender = self.socket.recvmsg(MESSAGE.size, 64)
            if len(data) < MESSAGE.size:
                continue
            seconds, nanos = TIMESPEC.unpack(control[0][2])
            arrived = seconds * 1_000_000 + nanos // 1000
            kind, host, sent, received, answered, start = MESSAGE.unpack(data)
            if kind == QUESTION:
                self.send(MESSAGE.pack(ANSWER, host, sent, arrived, now(), self.start), sender)
            elif kind == ANSWER:
                self.pings.append(Ping(host, sent, received, answered, arrived))
                self.start = self.start or (start if host == 0 else 0)
            else:
                self.bursts.append((sent, arrived))
