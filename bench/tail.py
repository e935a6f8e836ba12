#!/usr/bin/env python3
"""Times a lone node's sets until `keelway tail --json` has printed them, stage by stage.

    cargo build --release -p keelway --features stamps
    bench/tail.py --cpu avx2 --runs 5 tails:5
    bench/tail.py --build old=./keelway-old --build new --command 'follow --early' late-huge:5

It takes the cases of node.py, and needs 16 cores. Each build runs both the node and the command,
which has two cores of its own. The testnet's consumer starts only as the run ends, and then checks
all of it. A set is timed from when it and all earlier sets of its slot had been sent. Sets near a
restart are left out. Times are in milliseconds, and the stages are the means of the slowest 1%, or
of the slowest 0.1% for the case `lone`.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import product
from pathlib import Path
from typing import Any

from builds import new_parser, parse
from node import CORES, NODE_CORES, DidNotRun, expand, notes, print_table, run_case
from stages import HELD, read_stamps, summarise, timelines

STAGES = "read recover ledger disk api print"
COLUMNS = f"case build blocks p50 p99 p99.9 max | {STAGES} | cores MiB notes"
# The testnet leaves these to consumers. The last is for this script.
*COMMAND_CORES, READING_CORE = CORES[NODE_CORES:][:3]
# A run ends with its last whole slot.
UNTIMED_END_SECONDS = 0.4
NEAR_END_NS = 100_000_000
NEAR_RESTART_NS = 800_000_000

# What one read of the command's output gave, after the Unix nanoseconds at which it returned.
Reads = list[tuple[int, bytes]]


def read_all(pipe: int) -> Reads:
    os.sched_setaffinity(0, [READING_CORE])
    reads = []
    while data := os.read(pipe, 1 << 16):
        reads.append((time.time_ns(), data))
    return reads


def wait_for_node(folder: Path, run: Future[Any]) -> Path:
    """The node's data folder."""
    while not (found := list(folder.glob("*/node-0"))):
        if run.done():
            run.result()
        time.sleep(0.05)
    return found[0]


def run_beside(args: argparse.Namespace, build: str, request: str) -> tuple[dict[str, Any], Reads]:
    """The testnet's report, and what the command printed meanwhile."""
    seconds = float(request.split()[0].split(":")[1])
    program = args.builds[build][0].removeprefix("--program=")
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as threads:
        flags = [f"--dir={folder}", "--start-in=2", "--consumer-cores=3"]
        flags += [f"--consumer-delay={seconds - UNTIMED_END_SECONDS}", *args.builds[build]]
        run = threads.submit(run_case, args.keelway, request, flags + args.flags.split())
        command = ["taskset", "-c", ",".join(map(str, COMMAND_CORES)), program]
        command += [*args.command.split(), "--json", "--data-dir", wait_for_node(Path(folder), run)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as tail:
            assert tail.stdout
            reads = threads.submit(read_all, tail.stdout.fileno())
            try:
                report = run.result()
            finally:
                tail.kill()
            return report, reads.result()


def printed_events(reads: Reads) -> list[tuple[int, dict[str, Any]]]:
    events, rest = [], b""
    for at, data in reads:
        *lines, rest = (rest + data).split(b"\n")
        events += [(at, json.loads(line)) for line in lines]
    return events


def measure(args: argparse.Namespace, build: str, request: str) -> list[str]:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.environ["KEELWAY_STAMPS"] = folder
        report, reads = run_beside(args, build, request)
        stamps = read_stamps(Path(folder))
    events = printed_events(reads)
    checked_from = min(stamps[HELD].values())
    stamps[HELD] = {(it["slot"], it["start"]): at for at, it in events if it["event"] == "range"}
    restarts = [at for at, it in events if it["event"] == "restart"]
    sets = [
        times
        for times in timelines(stamps, "--early" in args.command)
        if times[0] < checked_from - NEAR_END_NS
        and all(abs(times[0] - at) > NEAR_RESTART_NS for at in restarts)
    ]
    figures = summarise(sets, 0.999 if request.startswith("lone") else 0.99)
    worst = max(times[-1] - times[0] for times in sets) / 1000
    printed = sum(it["event"] == "block" for _, it in events)
    return [
        request,
        build,
        f"{printed}/{report['blocks_expected']}",
        *(f"{us / 1000:.1f}" for us in (figures["p50"], figures["p99"], figures["p999"], worst)),
        "|",
        *(f"{us / 1000:.1f}" for us in figures["slowest"]),
        "|",
        f"{report['node_cores']:.2f}",
        f"{report['node_rss_mib']:.0f}",
        ", ".join(notes(report)),
    ]


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("requests", nargs="+", metavar="CASE:SECONDS")
    parser.add_argument("--command", default="tail", help="such as 'follow --early'")
    parser.add_argument("--runs", type=int, default=1, help="of each build, in turn")
    args = parse(parser)
    rows = []
    for request, _, build in product(expand(args.requests), range(args.runs), args.builds):
        try:
            rows.append(measure(args, build, request))
        except DidNotRun as error:
            print(request, build, error)
    print_table([COLUMNS.split(), *rows])


if __name__ == "__main__":
    main()
