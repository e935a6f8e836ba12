"""Records what one address sends over loopback."""

import socket
import struct
import threading

SO_RCVBUFFORCE, SO_TIMESTAMPNS, UDP = 33, 35, 17


def capture(source):
    """A growing list of (time, receiver, whether it is UDP, bytes)."""
    tap, seen = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), []
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    tap.bind(("lo", 3))

    def run():
        while True:
            data, control, _, address = tap.recvmsg(1 << 17, 64)
            if address[2] == socket.PACKET_OUTGOING and data[12:16] == socket.inet_aton(source):
                seconds, nanos = struct.unpack("qq", control[0][2])
                to = socket.inet_ntoa(data[16:20])
                seen.append((seconds + nanos / 1e9, to, data[9] == UDP, len(data)))

    threading.Thread(target=run, daemon=True).start()
    return seen
