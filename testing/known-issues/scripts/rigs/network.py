"""Metrics pages, greetings, and captures of packets."""

import asyncio
import collections
import socket
import struct
import subprocess
import threading


def get_page(node, path):
    """The status code and text of a page on the node's metrics port, 9102."""
    import http.client

    connection = http.client.HTTPConnection(node.host, 9102, timeout=5)
    connection.request("GET", "/" + path)
    reply = connection.getresponse()
    return reply.status, reply.read().decode().strip()


def pcap(path, fragments, t0=1.8e9, step=1e-4):
    with open(path, "wb") as f:
        f.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101))
        for i, p in enumerate(fragments):
            t = t0 + i * step
            d = (
                struct.pack(
                    ">BBHHHBBH4s4sHHHH",
                    0x45,
                    0,
                    28 + len(p),
                    0,
                    0,
                    64,
                    17,
                    0,
                    b"\x7f\0\0\1",
                    b"\x7f\0\0\2",
                    1,
                    8002,
                    8 + len(p),
                    0,
                )
                + p
            )
            f.write(struct.pack("<IIII", int(t), int(t % 1 * 1e6), len(d), len(d)) + d)


async def page(node, path="metrics"):
    reader, writer = await asyncio.open_connection(node.host, 9102)
    writer.write(f"GET /{path} HTTP/1.1\r\nHost: x\r\n\r\n".encode())
    head, _, body = (await reader.read()).decode().partition("\r\n\r\n")
    writer.close()
    return int(head.split()[1]), body


async def metrics(node):
    return {
        line.rsplit(" ", 1)[0].removeprefix("keelway_"): float(line.rsplit(" ", 1)[1])
        for line in (await page(node))[1].splitlines()
        if not line.startswith("#")
    }


Datagram = collections.namedtuple("Datagram", "at source to size head")


# A fragment, then any permit, then any ticket. The last release may send a signed permit.
DATAGRAM_SIZES = [a + b + c for a in (1203, 1228) for b in (0, 8, 64) for c in (0, 12)]


def tap():
    """A socket that keeps each IP packet for `datagrams`."""
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)
    wire.setblocking(False)
    return wire


def datagrams(wire):
    """The source, destination and bytes of each captured fragment."""
    while True:
        try:
            packet = wire.recv(1 << 16)
        except BlockingIOError:
            return
        ends, body = [socket.inet_ntoa(packet[at : at + 4]) for at in (12, 16)], packet[28:]
        if size := next((it for it in DATAGRAM_SIZES if len(body) % it == 0), None):
            yield from ((*ends, body[at : at + size]) for at in range(0, len(body), size))


class Capture:
    """Each UDP datagram that leaves for port 8002, with the kernel's time. Batches are cut
    apart."""

    def __init__(self, device="lo"):
        self.socket, self.seen = (
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)),
            [],
        )
        self.socket.setsockopt(socket.SOL_SOCKET, 33, 256 << 20)
        self.socket.setsockopt(socket.SOL_SOCKET, 35, 1)
        self.socket.bind((device, 3))
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        while True:
            data, control, _, address = self.socket.recvmsg(1 << 16, 64)
            if (
                address[2] != socket.PACKET_OUTGOING
                or data[0] != 0x45
                or data[9] != 17
                or data[22:24] != b"\x1f\x42"
            ):
                continue
            seconds, nanos = struct.unpack("qq", control[0][2])
            body = data[28:]
            size = next((s for s in DATAGRAM_SIZES if len(body) % s == 0), len(body) or 1)
            for at in range(0, len(body), size):
                self.seen.append(
                    Datagram(
                        seconds + nanos / 1e9,
                        socket.inet_ntoa(data[12:16]),
                        socket.inet_ntoa(data[16:20]),
                        size,
                        body[at + 64 : at + 83],
                    )
                )

    def fragments(self):
        return [d for d in self.seen if d.size > 1000]


def name_of(datagram):
    """Slot, whether it is data, and index."""
    variant, slot, index = struct.unpack_from("<BQI", datagram.head)
    return slot, variant >= 0x80, index


def ip(host):
    return b"\0" + socket.inet_aton(host)


def where(host, port=8002):
    return ip(host) + struct.pack("<H", port)


def greeting(
    member,
    role=b"\1" + bytes(8),
    sees="127.0.0.1",
    knows=None,
    moves=(),
    names=None,
    port=8002,
    slot=0,
    stakes=0,
):
    """After crates/peers/src/net/greeting.rs. `moves` has keys, hosts and takeovers. The role
    b"\\2" is a spare's."""
    out = (
        struct.pack("<Q", 7)
        + role
        + member.public
        + struct.pack("<HQQ", port, slot, stakes)
        + ip(sees)
        + (b"\1" + where(knows) if knows else b"\0")
    )
    out += struct.pack("<I", len(moves)) + b"".join(
        key.public + where(host) + struct.pack("<Q", takeover) for key, host, takeover in moves
    )
    return out + b"\1" + (b"\1" + ip(names) if names else b"\0") + b"\0" + bytes(4)


def run_ip(*commands):
    for words in commands:
        subprocess.run(["ip", *words.split()], check=True)


class Downstream:
    """A socket for `forward-to`."""

    def __init__(self, net):
        self.socket, self.packets = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
        self.socket.bind((net.new_address(), 8002))
        self.socket.setblocking(False)
        self.address = f"{self.socket.getsockname()[0]}:8002"

    def hold(self, size):
        """Has it keep so many bytes between two reads, past the system's limit."""
        so_rcvbufforce = 33
        self.socket.setsockopt(socket.SOL_SOCKET, so_rcvbufforce, size)

    def read(self):
        """All that has come so far."""
        try:
            while True:
                self.packets.append(self.socket.recv(2000))
        except BlockingIOError:
            return self.packets

    def count(self, fragment):
        return self.read().count(fragment)
