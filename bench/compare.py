#!/usr/bin/env python3
"""Runs cases of node.py for several builds in turn, and prints every run's figures.

    bench/compare.py --build old=/path/to/keelway --build new lone:20 'groups:5 --siblings 2'

One testnet, that of --keelway, sends to every build and consumes from it. Each round of a case
begins with the floor. A `!` marks a round whose floor was disturbed: it shows nothing.
With --floor-seconds 0 the floor is left out.
"""

import argparse
import sys
from typing import Any

from builds import is_disturbed, new_parser, parse, run_build, run_floor
from node import DidNotRun, expand, notes

HEADER = (
    "Each run: p50 p99 p99.9 in ms, cores+the kernel's, MiB, bytes written a byte, blocks."
    " ! disturbed floor"
)


def ms(value: float | None) -> str:
    return "inf" if value is None else f"{value:.{2 if value < 2 else 1 if value < 20 else 0}f}"


def describe(request: str, report: dict[str, Any]) -> str:
    parts = [ms(report["delivery_ms"][name]) for name in ("p50", "p99", "p999")]
    parts.append(f"{report['node_cores']:.2f}+{report['receiving_cores']:.1f}")
    parts.append(f"{report['node_rss_mib']:.0f}")
    parts.append(f"{report['written_per_byte'] or 0:.2f}")
    parts.append(f"{report['blocks_complete']}/{report['blocks_expected']}")
    if (tickets := report["tickets"]).get("dropped") or tickets.get("suspensions"):
        parts.append(f"ticketed lost {tickets['dropped']} suspended {tickets['suspensions']}")
    if any(word in request for word in ("--speed", "flood", "forge", "million")):
        parts.insert(0, f"{report['packets_per_s'] // 1000}k/s")
    parts += notes(report)
    return " ".join(parts)


def highest_rate(args: argparse.Namespace, build: str, request: str) -> str:
    """Bisects --speed from 1 to 8.5, in quarters. The rate is what the senders reached."""
    passed, failed, best = 3, 35, "loses blocks at full load"
    while failed - passed > 1:
        quarters = (passed + failed) // 2
        faster = f"{request} --speed {quarters / 4}"
        report = run_build(args, build, faster)
        if report["passed"]:
            passed, best = quarters, describe(faster, report)
        else:
            failed = quarters
    return best


def run_round(args: argparse.Namespace, request: str, rows: dict[str, list[str]]) -> None:
    mark = ""
    if args.floor_seconds:
        floor = run_floor(args, request)
        mark = "!" * is_disturbed(floor)
        times = " ".join(ms(floor[name] / 1000) for name in ("p50", "p99", "p999"))
        rows.setdefault("floor", []).append(f"{mark}{times} {floor['cores']:.2f}")
    for build in args.builds:
        try:
            if args.highest_rate:
                cell = highest_rate(args, build, request)
            else:
                cell = describe(request, run_build(args, build, request))
        except DidNotRun as error:
            print(build, error, file=sys.stderr)
            cell = "did not run"
        rows.setdefault(build, []).append(mark + cell)
        print(request, build, mark + cell, file=sys.stderr, flush=True)


def main() -> None:
    parser = new_parser(__doc__)
    parser.add_argument("requests", nargs="+", metavar="CASE:SECONDS")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument(
        "--highest-rate", action="store_true", help="find the highest --speed with every block"
    )
    args = parse(parser)
    table: dict[str, dict[str, list[str]]] = {request: {} for request in expand(args.requests)}
    for _ in range(args.rounds):
        for request, rows in table.items():
            run_round(args, request, rows)
    print(HEADER)
    for request, rows in table.items():
        print(request)
        for name, cells in rows.items():
            print(f" {name}: {' | '.join(cells)}")


if __name__ == "__main__":
    main()
