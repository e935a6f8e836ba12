#!/usr/bin/env python3
"""One machine's part of a timed run across machines. docs/internals/fleet.md has the steps.

Start the same command on every machine within a few seconds, each with its own --host. After a
power cut, start it again. It needs root, and for `run` a keelway with the feature `stamps`.

clock  sets this machine's clock to that of host 0
links  times the bare network: a relay's burst, and then rising loads from all to all
run    runs a testnet with the flags after `--`, and records where the time goes
"""

import argparse
import json
import lzma
import os
import random
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import count, cycle
from pathlib import Path
from typing import Any

from digest import digest, round_of
from echo import FRAGMENT_BYTES, Echo, now, sleep_until
from usage import Usage, metrics

SECOND = 1_000_000
METRICS_PORT = 9100
METRICS_EVERY = 5 * SECOND
PATIENCE = 60 * SECOND
BURSTS = 12
BURST_GAP = SECOND // 2
LOAD_SECONDS = 2


class Notes:
    """What the machine has measured, in a file that outlasts this process."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.file = path.open("a", buffering=1)

    def add(self, kind: str, value: object) -> None:
        self.file.write(json.dumps([kind, value]) + "\n")

    def all(self) -> dict[str, list[Any]]:
        found: dict[str, list[Any]] = {}
        for kind, value in map(json.loads, self.path.read_text().splitlines()):
            found.setdefault(kind, []).append(value)
        return found


def agree_on_start(args: argparse.Namespace, echo: Echo) -> int:
    if args.host == 0:
        echo.start = (now() // SECOND + args.start_in) * SECOND
    deadline = time.monotonic() + PATIENCE / SECOND
    while not echo.start or len(echo.pings) < 12:
        if time.monotonic() > deadline:
            sys.exit("host 0 does not answer")
        echo.ping(0)
        time.sleep(random.uniform(0.05, 0.15))
    return echo.start


def repeat(start: int, every: int, work: Callable[[], None]) -> None:
    """Does `work` in a thread, whenever the time is `start` plus or minus a multiple of `every`."""

    def loop() -> None:
        while True:
            sleep_until(now() + every - (now() - start) % every)
            work()

    threading.Thread(target=loop, daemon=True).start()


def watch(args: argparse.Namespace, echo: Echo, notes: Notes) -> Usage:
    """Starts to note the machine's use, the offset to host 0, and the delays to the others."""
    usage = Usage()

    def sample() -> None:
        notes.add("usage", [round((now() - echo.start) / SECOND), usage.since_last()])
        pings, echo.pings = echo.pings, []
        for host, *times in pings:
            notes.add("ping", [host, times[0] - echo.start, *(it - times[0] for it in times[1:])])

    def ping_any() -> None:
        if now() > echo.start:
            echo.ping(random.randrange(len(args.hosts)))

    repeat(echo.start, SECOND, sample)
    repeat(random.randrange(SECOND), SECOND, lambda: echo.ping(0))
    repeat(random.randrange(SECOND), SECOND // 7, ping_any)
    return usage


def save(args: argparse.Namespace, echo: Echo, notes: Notes, more: dict[str, Any]) -> None:
    about = {"host": args.host, "site": args.site, "cores": os.cpu_count(), "start": echo.start}
    text = json.dumps(about | notes.all() | more, separators=(",", ":"))
    (args.out / f"host{args.host}.json.xz").write_bytes(lzma.compress(text.encode()))


def set_clock(args: argparse.Namespace, echo: Echo, _: Notes) -> None:
    start = agree_on_start(args, echo)
    best = min(echo.pings, key=lambda ping: ping.round_trip)
    if args.host != 0:
        time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + best.offset * 1000)
    print(f"moved by {best.offset / 1000:.1f} ms")
    sleep_until(start)


def time_links(args: argparse.Namespace, echo: Echo, notes: Notes) -> None:
    start = agree_on_start(args, echo)
    watch(args, echo, notes)
    # Never read, so that receiving costs only what the kernel does.
    sink = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sink.bind(("0.0.0.0", args.port + 1))
    for number in range(BURSTS):
        if number * len(args.hosts) // BURSTS == args.host:
            sleep_until(start + number * BURST_GAP)
            began = now()
            echo.burst(args.members // len(args.hosts))
            notes.add("burst", [began - start, now() - began])
    others = [(ip, port + 1) for ip, port in echo.addresses]
    del others[args.host]
    random.shuffle(others)
    targets, datagram = cycle(others), bytes(FRAGMENT_BYTES)
    for step, rate in enumerate(args.rates):
        began = start + BURSTS * BURST_GAP + step * LOAD_SECONDS * SECOND
        sleep_until(began)
        for sent in count():
            if (late := now() - began) > LOAD_SECONDS * SECOND:
                break
            if sent * SECOND // rate > late:
                time.sleep(0.001)
            with suppress(OSError):
                sink.sendto(datagram, next(targets))
        notes.add("load", [(began - start) // SECOND, LOAD_SECONDS, rate])
    sleep_until(start + BURSTS * BURST_GAP + (len(args.rates) * LOAD_SECONDS + 4) * SECOND)
    heard = [(began - start, came - began) for began, came in echo.bursts]
    save(args, echo, notes, {"heard": heard, "members": args.members})


def run_testnet(args: argparse.Namespace, echo: Echo, notes: Notes) -> None:
    plan_path, records = args.work / "plan.json", args.work / "records"
    if not plan_path.exists():
        start_at = agree_on_start(args, echo) // SECOND
        flags = [f"--nodes={args.members}", f"--start-at={start_at}", *args.flags]
        flags += [f"--metrics-port={METRICS_PORT}", "--hosts", *args.hosts]
        plan_path.write_bytes(subprocess.check_output([args.keelway, "testnet", "plan", *flags]))
    plan = json.loads(plan_path.read_text())
    echo.start = plan["start_unix_ms"] * 1000
    usage = watch(args, echo, notes)
    own = len(range(args.host, plan["honest"], len(args.hosts)))

    def read_nodes() -> None:
        second = round((now() - echo.start) / SECOND)
        notes.add("metrics", [second, metrics(range(METRICS_PORT, METRICS_PORT + own))])
        notes.add("nodes", dict(usage.nodes))

    repeat(echo.start, METRICS_EVERY, read_nodes)
    # In memory, so that the stamps don't share the disk that is being timed.
    stamps = Path(f"/dev/shm/keelway-stamps-{echo.start}")
    stamps.mkdir(exist_ok=True)
    host = [args.keelway, "testnet", "host", plan_path, f"--host={args.host}"]
    host += ["--dir", args.dir, "--records", records]
    ending = subprocess.run(host, env=os.environ | {"KEELWAY_STAMPS": str(stamps)}, check=False)

    chain = plan["chain"]
    slots = chain["slots"]["end"] - chain["slots"]["start"]
    every: int = -(-slots // args.blocks)

    def is_wanted(slot: int) -> bool:
        return slot < int(chain["seats"]["from"]) or round_of(chain, slot) % every == 0

    nodes = {int(pid): node for known in notes.all()["nodes"] for pid, node in known.items()}
    times = digest(stamps, nodes, echo.start, is_wanted)
    shutil.rmtree(stamps)
    save(args, echo, notes, times | {"nodes": None})
    for path in records.glob("*.jsonl"):
        (args.out / f"{path.name}.xz").write_bytes(lzma.compress(path.read_bytes()))
    if args.host == 0:
        (args.out / "plan.json.xz").write_bytes(lzma.compress(plan_path.read_bytes()))
        peers = (args.dir / f"test-{plan['start_unix_ms']}/peers.txt").read_text()
        stakes = [int(line.split()[2]) for line in peers.splitlines() if line[:1].isalnum()]
        (args.out / "stakes.json").write_text(json.dumps(stakes))
    sys.exit(ending.returncode)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = {"clock": set_clock, "links": time_links, "run": run_testnet}
    add = parser.add_argument
    add("step", choices=steps)
    add("--hosts", required=True, type=lambda text: text.split(","), help="with commas between")
    add("--host", required=True, type=int, help="this machine's place among them, from 0")
    add("--site", default="main", help="where this machine is")
    add("--work", required=True, type=Path, help="a new folder that outlasts a power cut")
    add("--out", required=True, type=Path, help="the folder for the results")
    add("--dir", type=Path, default=Path("/var/tmp"), help="the folder for the nodes' data")
    add("--keelway", default="keelway")
    add("--members", type=int, default=2500)
    add("--start-in", type=int, default=10, metavar="S", help="from the start on host 0")
    add("--port", type=int, default=7900, help="this UDP port and the next are for the timing")
    add("--blocks", type=int, default=640, help="the stamps of about so many blocks are kept")
    add("--rates", type=int, nargs="+", default=[5000, 10_000, 20_000, 30_000, 45_000])
    own = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args = parser.parse_args(sys.argv[1:own], argparse.Namespace(flags=sys.argv[own + 1 :]))
    for folder in (args.work, args.out):
        folder.mkdir(parents=True, exist_ok=True)
    steps[args.step](args, Echo(args.hosts, args.port), Notes(args.work / "notes.jsonl"))


if __name__ == "__main__":
    main()
