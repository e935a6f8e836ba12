#!/usr/bin/env python3
"""Times an empty node that catches up with its peers over a long link which loses packets.

    bench/far.py target/release/keelway 1:0 200:2 20:0:200

Each case is ROUND_TRIP_MS:LOSS_PERCENT[:MBIT]. A link with loss also holds back 5% of its packets
for 10 ms. With a rate, the kernel shapes the node's download to it, with a queue of 1 s. A datagram
every 5 ms shows how long a live packet would wait there.
The peers and the node run in network namespaces of their own, joined by TUN devices with
an MTU of 1,500.
With `--loopback` they share one, and the cases only count the runs. Needs root and iproute2.
"""

import argparse
import contextlib
import fcntl
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import deque
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import IO, Any

PEERS_IP, NODE_IP, ROUTER_IP, FIRST_PORT = "10.0.0.1", "10.0.0.2", "10.0.0.3", 8100
CHAIN = ("--chain-version", "4242")
FIRST_SLOT = 1000
# From linux/if_tun.h: IFF_TUN, IFF_NO_PI and IFF_MULTI_QUEUE.
TUNSETIFF, TUN_FLAGS = 0x400454CA, 0x1101
# One process carries about 150 MB/s, so connections are spread over several.
QUEUES = max(2, len(os.sched_getaffinity(0)) // 4)
PATIENCE_S = 60
ECHO_PORT = 7
ECHO = f"""import socket
it = socket.socket(type=socket.SOCK_DGRAM)
it.bind(("{NODE_IP}", {ECHO_PORT}))
while True:
    it.sendto(*it.recvfrom(8))
"""


def run(*words: object) -> str:
    return subprocess.check_output([str(word) for word in words], text=True)


@contextlib.contextmanager
def running(*words: object, log: IO[str] | None = None) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen([str(word) for word in words], stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def open_queue(device: str) -> int:
    queue = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH", device.encode(), TUN_FLAGS))
    return queue


def carry(source: int, sink: int, delay: float, loss: float) -> None:
    on_time: deque[tuple[float, bytes]] = deque()
    held_back: deque[tuple[float, bytes]] = deque()
    while True:
        now = time.monotonic()
        try:
            for _ in range(256):
                packet, draw = os.read(source, 1500), random.random()
                if loss and draw > 0.95:
                    held_back.append((now + delay + 0.01, packet))
                elif draw >= loss:
                    on_time.append((now + delay, packet))
        except BlockingIOError:
            select.select([source], [], [], 0.0005 if on_time or held_back else None)
        for lane in (on_time, held_back):
            while lane and lane[0][0] <= now:
                os.write(sink, lane.popleft()[1])


@contextlib.contextmanager
def linked(ends: list[tuple[int, int]], case: str) -> Iterator[None]:
    round_trip_ms, loss_percent = map(float, case.split(":")[:2])
    carriers = [
        multiprocessing.Process(target=carry, args=(*way, round_trip_ms / 2e3, loss_percent / 100))
        for pair in ends
        for way in (pair, pair[::-1])
    ]
    try:
        for carrier in carriers:
            carrier.start()
        yield
    finally:
        for carrier in carriers:
            carrier.kill()


@contextlib.contextmanager
def echoed() -> Iterator[list[float]]:
    """Gives the round trips of datagrams to the node, in ms. They are sorted at the end."""
    times: list[float] = []
    is_over = threading.Event()

    def ping() -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as it:
            while not is_over.is_set():
                it.sendto(struct.pack("d", sent := time.monotonic()), (NODE_IP, ECHO_PORT))
                while select.select([it], [], [], max(0, sent + 0.005 - time.monotonic()))[0]:
                    times.append(1e3 * (time.monotonic() - struct.unpack("d", it.recv(8))[0]))

    (thread := threading.Thread(target=ping)).start()
    try:
        yield times
    finally:
        is_over.set()
        thread.join()
        times.sort()


@contextlib.contextmanager
def namespace() -> Iterator[tuple[object, ...]]:
    """Gives the words that run a command in a new network namespace. The last is its process."""
    with running("unshare", "--net", "sleep", "1h") as holder:
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        yield ("nsenter", "--net", "--target", holder.pid)


def lay_out(router: tuple[object, ...], far_away: tuple[object, ...], is_loopback: bool) -> None:
    """The link is shaped on a router, since TCP keeps a queue on its own machine short."""
    run("ip", "link", "set", "lo", "up")
    run("ip", "link", "set", "node", "netns", router[-1])
    run(
        *router,
        *["ip", "link", "add", "shaped", "type", "veth", "peer", "name", "own", "netns"],
        far_away[-1],
    )
    run(*router, "sysctl", "net.ipv4.ip_forward=1")
    run(*router, "ip", "link", "set", "node", "txqueuelen", 10_000, "up")
    ends = [((), "peers", PEERS_IP), (router, "shaped", ROUTER_IP), (far_away, "own", NODE_IP)]
    for where, device, ip in ends:
        run(*where, "ip", "address", "add", f"{ip}/24", "dev", device)
        run(*where, "ip", "link", "set", device, "txqueuelen", 10_000, "up")
    run(*router, "ip", "route", "add", PEERS_IP, "dev", "node")
    run(*far_away, "ip", "route", "add", PEERS_IP, "via", ROUTER_IP)
    if is_loopback:
        run("ip", "address", "add", NODE_IP, "dev", "lo")


def make_cluster(keelway: str, folder: Path, peers: int, blocks: int) -> int:
    """Makes node 0's folder and those of its peers. Returns the bytes of the peers' blocks."""
    run(keelway, "testnet", "capture", "honest", "--out", folder, "--blocks", blocks)
    schedule = ("--schedule", folder / "schedule.json")
    log = ("--data-dir", folder / "log", "--out", folder / "blocks")
    events = run(keelway, "replay", folder / "fragments.pcap", *schedule, *CHAIN, *log, "--json")
    (folder / "fragments.pcap").unlink()
    shutil.rmtree(folder / "blocks")
    # A node is ready only while its schedule reaches the tip.
    text = json.loads((folder / "schedule.json").read_text())
    last = (entries := text["leaderScheduleEntries"])[-1]
    entries += [last | {"slot": last["slot"] + ahead} for ahead in range(1, 100_000)]
    (folder / "schedule.json").write_text(json.dumps(text))
    genesis = int(time.time() * 1000) - 400 * (FIRST_SLOT + blocks)
    settings = ("--genesis-unix-ms", genesis, "--peers", folder / "peers.txt", *schedule, *CHAIN)
    lines = []
    for n in range(peers + 1):
        address = f"{PEERS_IP if n else NODE_IP}:{FIRST_PORT + n}"
        said = run(keelway, "init", folder / str(n), "--listen", address, *settings)
        identity = next(line for line in said.splitlines() if line.startswith("Identity"))
        lines.append(f"{identity.split()[-1]} {address} 100\n")
    (folder / "peers.txt").write_text("".join(lines))
    # Peers only read the older segments, so one copy serves them all.
    sealed = sorted((folder / "log" / "log").glob("*.segment"))[:-2]
    for n in range(1, peers + 1):
        shutil.copytree(
            folder / "log",
            folder / str(n) / "data",
            copy_function=lambda old, new: (os.link if Path(old) in sealed else shutil.copy)(
                old, new
            ),
            dirs_exist_ok=True,
        )
    parsed = map(json.loads, events.splitlines())
    return sum(event["bytes"] for event in parsed if event["event"] == "block")


def wait_until_ready(keelway: str, node: Path, blocks: int = 0) -> dict[str, Any]:
    """Returns the node's status, once it is ready and has completed so many blocks."""
    words = [keelway, "status", "--json", "--config", str(node / "keelway.toml")]
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        printed = subprocess.run(words, capture_output=True).stdout
        status: dict[str, Any] = json.loads(printed or "{}")
        if status.get("ready") and status["blocks"] >= blocks:
            return status
        time.sleep(0.1)
    sys.exit(f"{node} was not ready within {PATIENCE_S} s: {status.get('not_ready_reason')}")


def caught_up_at(log: IO[str]) -> float:
    """A status takes a second, so the time comes from the node's log."""
    log.seek(0)
    line = next(line for line in log if "caught up with peers" in line)
    return datetime.fromisoformat(line.split()[0]).timestamp()


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelway")
    parser.add_argument("cases", nargs="+", metavar="CASE")
    parser.add_argument("--peers", type=int, default=48)
    parser.add_argument("--blocks", type=int, default=24, help="of 32 MB each")
    parser.add_argument("--serve-rate", default="2GiB")
    parser.add_argument("--loopback", action="store_true")
    args = parser.parse_args()
    if not os.environ.get("INSIDE"):
        os.execvpe("unshare", ["unshare", "--net", *sys.argv], os.environ | {"INSIDE": "1"})

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        size = make_cluster(args.keelway, folder, args.peers, args.blocks)
        ends = [(open_queue("peers"), open_queue("node")) for _ in range(QUEUES)]
        router, far_away = (stack.enter_context(namespace()) for _ in range(2))
        lay_out(router, far_away, args.loopback)

        def node(n: int) -> tuple[object, ...]:
            flags = ("--window-behind", 1000, "--memory-limit", "2GiB")
            level = ("--log-level", "error" if n else "info")
            config = ("--config", folder / str(n) / "keelway.toml")
            return (args.keelway, "run", *config, "--serve-rate", args.serve_rate, *flags, *level)

        peers = [stack.enter_context(running(*node(n))).pid for n in range(1, args.peers + 1)]
        for n in range(1, args.peers + 1):
            wait_until_ready(args.keelway, folder / str(n))
        where = () if args.loopback else far_away
        stack.enter_context(running(*where, sys.executable, "-c", ECHO))
        os.sync()
        for case in args.cases:
            shutil.rmtree(folder / "0" / "data", ignore_errors=True)
            rates = [f"tbf rate {mbit}mbit burst 64k latency 1s" for mbit in case.split(":")[2:]]
            run(*router, *f"tc qdisc replace dev shaped root {(rates or ['pfifo'])[0]}".split())
            began, before = time.time(), sum(map(cpu_seconds, peers))
            with (
                tempfile.TemporaryFile("a+") as log,
                linked(ends, case),
                echoed() as echoes,
                running(*where, *node(0), log=log) as fetcher,
            ):
                status = wait_until_ready(args.keelway, folder / "0", args.blocks)
                took = caught_up_at(log) - began
                spent = cpu_seconds(fetcher.pid), sum(map(cpu_seconds, peers)) - before
            per_gb = (seconds * 1e9 / size for seconds in spent)
            print(f"{case}: {size / 1e6:.0f} MB in {took:.1f} s, {size / 1e6 / took:.0f} MB/s")
            print("    core-seconds a GB: {:.1f} to fetch, {:.1f} to serve".format(*per_gb))
            waits = (echoes[int(part * (len(echoes) - 1))] - echoes[0] for part in (0.5, 0.9, 1))
            print("    the link's queue: median {:.0f}, p90 {:.0f}, most {:.0f} ms".format(*waits))
            print(f"    {status['peers']}", flush=True)


if __name__ == "__main__":
    main()
