#!/usr/bin/env python3
"""Prints where a lone node's delivery time goes, beside the floor, and its CPU by thread.

    cargo build --release -p keelway -p keelway-floor --features stamps
    bench/stages.py lone:20

The stamps are those of crates/stamps. The slowest 1% are the sets that took longest in all, so each
column adds up to its total. An early range skips the disk, so its "submitted" is when it was
sequenced.
"""

import argparse
import os
import re
import struct
import sys
import tempfile
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from builds import is_disturbed, new_parser, parse, run_build, run_floor
from node import DidNotRun

SENT, READ, RECOVERED, SEQUENCED, SUBMITTED, DURABLE, HANDED, HELD = range(1, 9)
ROWS = ["read", "recovered", "submitted", "durable", "handed to API", "held"]
RECORD = struct.Struct("4Q")

# For each stage, the first time of each set or commit.
Stamps = dict[int, dict[tuple[int, int], int]]


def read_stamps(folder: Path) -> Stamps:
    stamps: Stamps = defaultdict(dict)
    for path in folder.iterdir():
        for stage, key, index, time in RECORD.iter_unpack(path.read_bytes()):
            if stage == 0:
                break
            stamps[stage][key, index] = min(time, stamps[stage].get((key, index), time))
    return stamps


def timelines(stamps: Stamps, is_early: bool) -> list[list[int]]:
    """For each delivered honest set, when it was sent and when it passed each row."""
    commits = sorted((time, key) for key, time in stamps[SUBMITTED].items())
    # A set can't pass a stage before all earlier sets of its slot have.
    latest: dict[int, list[int]] = defaultdict(lambda: [0] * (1 + len(ROWS)))
    found = []
    for key in sorted(stamps[SENT]):
        try:
            submitted, commit = commits[bisect_left(commits, (stamps[SEQUENCED][key],))]
            own = [stamps[stage][key] for stage in (SENT, READ, RECOVERED)]
            own += (
                [stamps[SEQUENCED][key]] * 2 if is_early else [submitted, stamps[DURABLE][commit]]
            )
            own += [stamps[HANDED][key], stamps[HELD][key]]
        except (KeyError, IndexError):
            continue
        latest[key[0]] = [max(pair) for pair in zip(latest[key[0]], own, strict=True)]
        found.append(latest[key[0]])
    return found


def summarise(sets: list[list[int]], slowest_from: float = 0.99) -> dict[str, Any]:
    """The same figures as the floor gives, in microseconds."""
    sets = sorted(sets, key=lambda times: times[-1] - times[0])

    def stages(share: float) -> list[float]:
        columns = zip(*sets[int(len(sets) * share) :], strict=True)
        return [
            fmean(b - a for a, b in zip(before, after, strict=True)) / 1000
            for before, after in pairwise(columns)
        ]

    def quantile(share: float) -> float:
        times = sets[int(len(sets) * share)]
        return (times[-1] - times[0]) / 1000

    quantiles = {"p50": quantile(0.5), "p99": quantile(0.99), "p999": quantile(0.999)}
    return quantiles | {"mean": stages(0), "slowest": stages(slowest_from)}


def threads(report: dict[str, Any]) -> str:
    cores: Counter[str] = Counter()
    for name, used in report["thread_cores"].items():
        cores[re.sub(r"^kw-|(?<=pool)-\d+$", "", name)] += used
    return ", ".join(f"{name} {used:.2f}" for name, used in cores.most_common() if used >= 0.005)


def measure(args: argparse.Namespace, name: str) -> tuple[dict[str, Any], str]:
    # In memory, so that the stamps don't share the disk that is being timed.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        os.environ["KEELWAY_STAMPS"] = folder
        report = run_build(args, name, args.request)
        stamps = read_stamps(Path(folder))
    sets = timelines(stamps, args.request.startswith("early"))
    if not sets:
        counts = [len(stamps[stage]) for stage in range(SENT, HELD + 1)]
        sys.exit(f"{name}: no set has every stamp {counts}; build with --features stamps")
    note = (
        f"{name}: {report['blocks_complete']}/{report['blocks_expected']} blocks,"
        f" {len(sets)}/{len(stamps[SENT])} sets stamped,"
        f" {len(stamps[DURABLE])} commits; {threads(report)}"
    )
    return summarise(sets) | {"cores": report["node_cores"]}, note


def print_table(columns: dict[str, dict[str, Any]]) -> None:
    def line(label: str, cells: list[str]) -> None:
        print(f"{label:14}" + "".join(f"{cell:>13}" for cell in cells))

    all_figures = columns.values()
    line("us: mean/1%", list(columns))
    for at, row in enumerate(ROWS):
        line(row, [f"{it['mean'][at]:.0f}/{it['slowest'][at]:.0f}" for it in all_figures])
    line("total", [f"{sum(it['mean']):.0f}/{sum(it['slowest']):.0f}" for it in all_figures])
    for name in ("p50", "p99", "p999"):
        line(name, [f"{it[name]:.0f}" for it in all_figures])
    line("cores", [f"{it['cores']:.2f}" for it in all_figures])


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("request", nargs="?", default="lone:20", metavar="CASE:SECONDS")
    args = parse(parser)
    floor = run_floor(args, args.request)
    columns, notes = {"floor": floor}, []
    for name in args.builds:
        try:
            columns[name], note = measure(args, name)
        except DidNotRun as error:
            sys.exit(f"{name} {error}")
        notes.append(note)
    print_table(columns)
    print(*notes, sep="\n")
    if is_disturbed(floor):
        print("The floor was disturbed, so this shows nothing.")


if __name__ == "__main__":
    main()
