"""Links with a delay, for kernels without netem. Packets take a detour through a TUN device."""

import collections
import contextlib
import fcntl
import itertools
import os
import random
import struct
import subprocess
import time
from pathlib import Path

# From linux/if_tun.h: IFF_TUN, IFF_NO_PI and IFF_MULTI_QUEUE.
TUNSETIFF, TUN_FLAGS, QUEUES = 0x400454CA, 0x1101, 2
ROUTES = """link set far up txqueuelen 20000
addr add 10.9.0.1/24 dev lo
route add 10.9.0.0/24 dev far table 9
rule add pref 2 lookup local
rule add pref 1 iif lo to 10.9.0.0/24 lookup 9
rule del pref 0"""


def carry(queue, seconds, loss):
    line = collections.deque()
    while True:
        with contextlib.suppress(BlockingIOError):
            for _ in range(256):
                packet = os.read(queue, 1500)
                if random.random() >= loss:
                    line.append((time.monotonic() + seconds, packet))
        while line and line[0][0] <= time.monotonic():
            os.write(queue, line.popleft()[1])
        time.sleep(0.0003)


def delay_every_hop(net, seconds, loss):
    """Call it before the nodes are made, since it gives them other addresses."""
    for _ in range(QUEUES):
        queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH", b"far", TUN_FLAGS))
        if not os.fork():
            carry(queue, seconds, loss)
    subprocess.run(["ip", "-batch", "-"], input=ROUTES, text=True, check=True)
    Path("/proc/sys/net/ipv4/conf/far/accept_local").write_text("1")
    numbers = itertools.count(11)
    net.new_address = lambda: f"10.9.0.{next(numbers)}"
