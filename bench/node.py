#!/usr/bin/env python3
"""Runs whole-node benchmarks through `keelway testnet`, and prints a table of them last.

    bench/node.py full:60 flood:10 'full:6 --scale 2'
    bench/node.py --program ./keelway-0.7.0 floods:5

Each argument is CASE:SECONDS, then any further flags, which win over those of the case.
The name of a group stands for all of its cases.
Times are in milliseconds.
"""

import argparse
import csv
import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

LONE = "--nodes 1 --load full"
TIGHT = f"{LONE} --node-arg=--memory-limit=256MiB"
CORES = sorted(os.sched_getaffinity(0))
# With 16 cores, the senders have enough even if the node takes eight, or during a flood.
IS_LARGE = len(CORES) >= 16
NODE_CORES = 8 if IS_LARGE else 4
APART = f"{LONE} --node-cores {NODE_CORES} --consumer-cores 1"
FOUR = f"{LONE} --node-cores 4 --consumer-cores {int(IS_LARGE)}"
PEAK = f"{APART} --load peak --veth"
PEAK_FLOOD = f"{PEAK} --attack peak-flood"
ROUND = f"{APART} --load round --veth"
EARLY = f"{APART} --stream early"
DEDICATED = "--node-cores 3 --node-arg=--dedicated-cores=" + ",".join(map(str, CORES[:3]))
RESTARTS = (
    f"{APART} --veth --slot-ms 120 --block-bytes 26MB --faults kill"
    " --fault-seconds 0.3 --fault-gap 2.3"
)
LIARS = "--lies unfinished-sets,shuffled-sets,equivocation --lie-every 3"
TACTICS = [
    "early-copies",
    "open-copies",
    "false-trees",
    "whole-trees",
    "one-thread",
    "false-versions",
    "false-shapes",
]
CASES = {
    "lone": APART,
    "dedicated": f"{APART} {DEDICATED}",
    "peak": PEAK,
    "peak-member": f"{PEAK} --member 1 --upload 25Gbit",
    "peak-flood": PEAK_FLOOD,
    "peak-flood-member": f"{PEAK_FLOOD} --member 1 --upload 25Gbit",
    "peak-flood-no-rights": f"{PEAK_FLOOD} --rights buffers",
    "peak-flood-taken-core": f"{PEAK_FLOOD} --take-core",
    "peak-flood-pulses": f"{PEAK_FLOOD} --pulse 0.3",
    "five-million": f"{PEAK_FLOOD} --noise 2.8",
    "five-million-at-link": f"{PEAK_FLOOD} --noise 2.8 --node-arg=--filter-link=in",
    "forgers": f"{PEAK} --forgers",
    **{tactic: f"{PEAK} --forgers {tactic}" for tactic in TACTICS},
    # With bogus keys too, a flood's first milliseconds leave a backlog. Judge the worst of many.
    **{f"{it}-start": f"{PEAK} --forgers {it} --attack bogus-wide" for it in TACTICS},
    # Each block comes again 2 s later, and with the replays that makes half a million a second.
    "huge-blocks": f"{PEAK} --block-bytes 60MB,30MB --attack looped-blocks,replays,replays {LIARS}",
    "bursts": f"{APART} --slot-ms 200 --block-bytes 2MB,5MB,1MB,4MB,3MB --burst-ms 20"
    " --attack late-set --late-set-ms 25 --data-only-every 4",
    "late-28mb": f"{APART} --attack late-set --late-set-ms 280",
    # A set comes over a slot late and frees 30 or 15 MB, after as much again has been logged.
    "late-huge": f"{APART} --veth --slot-ms 300 --block-bytes 60MB,30MB --attack late-set"
    " --late-set-ms 490 --late-set-at 0.5",
    "restarts": RESTARTS,
    # Each late set frees up to 11 MB.
    "late-restarts": f"{RESTARTS} --attack late-set --late-set-ms 50",
    "forged-member": "--member 1 --node-cores 2 --consumer-cores 1 --attack bogus-wide",
    "round": ROUND,
    "round-no-rights": f"{ROUND} --rights buffers",
    "quiet-round": f"{ROUND} --load quiet-round",
    "round-hostile": f"{ROUND} --hostile-seats 4",
    "round-pulses": f"{ROUND} --attack peak-flood --noise 1.1 --pulse 0.7",
    "round-faults": f"{ROUND} --proposers 7 --faults kill,pause --fault-seconds 0.5"
    " --fault-gap 2.3 --attack stalled-consumer",
    "peak-uneven": f"{PEAK} --block-bytes 60MB,20MB",
    "peak-short-slots": f"{PEAK} --slot-ms 100 --block-bytes 20MB",
    "peak-bursts": f"{PEAK} --burst-ms 100",
    "peak-loops": f"{PEAK} --attack looped-blocks",
    "peak-liars": f"{PEAK} {LIARS}",
    "small-bursts": f"{PEAK} --scale 0.1 --burst-ms 10",
    "4-cores": FOUR,
    "8-cores": f"{APART} --node-cores 8",
    "16-cores": f"{APART} --node-cores 16",
    "8-cores-small-sets": f"{APART} --node-cores 8 --shapes small",
    "follow": f"{APART} --stream follow",
    "follow-wrapped": f"{APART} --stream follow --warm-up 6 --node-arg=--log-limit=512MiB",
    "follow-slow-disk": f"{APART} --stream follow --flush-ms 10",
    "follow-behind": f"{APART} --stream follow --consumer-delay 30 --node-arg=--log-limit=8GiB",
    "early": EARLY,
    "early-dedicated": f"{EARLY} {DEDICATED}",
    "early-slow-disk": f"{EARLY} --flush-ms 10",
    "early-hung-sync": f"{EARLY} --faults hung-sync --fault-seconds 1 --fault-gap 2.5",
    "early-peak": f"{PEAK} --stream early",
    "early-consumers": f"{EARLY} --consumers 20 --consumer-cores {8 if IS_LARGE else 2}",
    "consumers": f"{APART} --consumers 20 --consumer-cores {8 if IS_LARGE else 2}",
    "small-sets": f"{FOUR} --shapes small",
    "churn": f"{FOUR} --lies unfinished-sets --lie-every 3 --whole-blocks"
    " --node-arg=--memory-limit=256MiB",
    "faster": f"{FOUR} --speed 5",
    "full": LONE,
    "3-cores": f"{LONE} --pin 0,1,2",
    "flood": f"{LONE} --attack flood --pin 0,1,2,3,4,5",
    "burst": "--nodes 1 --load burst",
    "mixed": f"{LONE} --shapes mixed",
    "data-only": f"{LONE} --shapes data-only",
    "mixed-data-only": f"{LONE} --shapes mixed-data-only",
    "backlog": f"{LONE} --attack backlog-reader",
    "wide": f"{TIGHT} --attack bogus-wide",
    "one-set": f"{TIGHT} --attack bogus-one-set",
    "replays": f"{TIGHT} --attack replays",
    "stalled": f"{TIGHT} --attack stalled-consumer",
    "never-finish": f"{TIGHT} --lies never-finish",
    "withhold": f"{TIGHT} --lies withhold-first",
    "tiny-sets": f"{TIGHT} --lies tiny-sets",
    "prefixes": f"{TIGHT} --lies data-prefixes",
    "parity-overlaps": f"{LONE} --node-cores 4 --lies parity-overlaps",
    "unfinished-sets": f"{LONE} --node-cores 4 --lies unfinished-sets",
    "wide-sets": "--nodes 4 --load full --node-cores 4 --lies wide-sets",
    "late-blocks": f"{FOUR} --lies unfinished-sets --lie-every 3 --attack late-blocks",
    "shuffled-sets": f"{FOUR} --lies shuffled-sets --lie-every 3",
    "closing-sets": f"{FOUR} --lies closing-sets --lie-every 3",
    "multiplied-sets": "--member 1 --batches --lies multiplied-sets --lie-every 3",
    "holes": "--nodes 4 --lies holes --lie-every 2 --faults kill --fault-seconds 6 --fault-gap 26",
    "overlaps": f"{LONE} --node-cores 4 --lies overlaps",
    "siblings": f"{LONE} --node-cores 2 --attack siblings",
    "groups": f"{FOUR} --attack siblings",
    "groups-at-tip": f"{FOUR} --attack siblings --aim-at-tip",
    "bogus-at-tip": f"{LONE} --aim-at-tip",
    "busy-cores": f"{FOUR} --spinners 4",
    "busier-cores": f"{FOUR} --spinners 8",
    "pauses": f"{FOUR} --shapes mixed-data-only --block-bytes 300kB --attack scatter"
    " --faults pause --fault-seconds 0.2 --fault-gap 1",
    "late-set": f"{LONE} --attack late-set",
    "1-core": f"{LONE} --node-cores 1",
    "light": "--nodes 1 --lies --noise 0",
    "busy-disk": f"{LONE} --attack busy-disk",
    "member": "--member 1 --batches",
    "large-member": "--member 32 --upload 100Gbit",
    "largest-dies": "--nodes 6 --load full --faults kill --fault-largest --fault-nodes 1"
    " --fault-seconds 4 --fault-gap 4",
    "failover": "--nodes 4 --load full --stakes equal --faults failover --fault-gap 4",
    "takeover": "--nodes 4 --load full --stakes equal --faults takeover --fault-gap 4",
    "move": "--nodes 4 --load full --faults move --fault-gap 4",
    "relay": "--nodes 4 --load full",
    "catch-up": "--nodes 4 --load full --faults kill --fault-nodes 1 --fault-seconds 30"
    " --fault-gap 4 --settle 15 --node-arg=--log-limit=8GiB",
}
GROUPS = {
    "floods": [
        "peak",
        "peak-flood",
        "forgers",
        "huge-blocks",
        "peak-flood-no-rights",
        "peak-flood-member",
        "peak-flood-taken-core",
    ],
    "tactics": TACTICS,
    "starts": [f"{tactic}-start" for tactic in TACTICS] * 3,
    "rounds": ["round", "quiet-round", "round-hostile", "round-pulses", "round-faults"],
    "tails": ["late-huge", "late-restarts", "bursts", "lone"],
    "costs": ["lone", "early", "bursts", "late-28mb", "restarts"],
}
COLUMNS = "case kpackets/s blocks p50 p99 p99.9 cores kernel MiB written notes"
HEADER = (
    "case: kpackets/s blocks | delivery p50 p99 p99.9 max@second | block p99 | log p99, sync p99"
    " | cores MiB | lost at socket, turned away | sender lag"
)


class DidNotRun(Exception):
    """The testnet refused its flags, or a node did not start."""


def figure(value: float | None) -> str:
    return "inf" if value is None else f"{value:.{1 if value < 20 else 0}f}"


def timed_rows(table: Path) -> list[dict[str, str]]:
    with table.open() as file:
        return [row for row in csv.DictReader(file) if row["max_ms"]]


def worst_second(tables: Path) -> str:
    rows = timed_rows(tables / "intervals.csv")
    return max(rows, key=lambda row: float(row["max_ms"]))["second"] if rows else "-"


def undisturbed_p99(tables: Path) -> float | None:
    rows = timed_rows(tables / "nodes.csv")
    return max((float(row["p99_ms"]) for row in rows if row["faults"] == "0"), default=None)


def describe(report: dict[str, Any], tables: Path) -> str:
    delivery = " ".join(figure(value) for value in report["delivery_ms"].values())
    parts = [
        f"{report['packets_per_s'] / 1000:.0f}"
        f" {report['blocks_complete']}/{report['blocks_expected']}",
        f"{delivery}@{worst_second(tables)}",
        figure(report["block_ms"]["p99"]),
        f"{figure(report['log_ms']['p99'])} {figure(report['sync_ms']['p99'])}",
        f"{report['node_cores']} {report['node_rss_mib']:.0f}",
        f"{report['socket_drops']} {report['outcomes'].get('turned_away', 0)}",
        f"{report['sender_lag_ms']:.0f}",
    ]
    if report["quietest_cores"] is not None and report["quietest_cores"] < 0.1:
        parts.append(f"idle {report['quietest_cores']}")
    parts.append(f"{report['threads']} threads, log {report['log_mib']} MiB")
    parts.append(f"written {report['written_per_byte']}")
    if report["bare_sync_ms"]:
        parts.append(f"bare sync p99 {figure(report['bare_sync_ms']['p99'])}")
    if member := report["member"]:
        parts.append(
            f"duty {member['duty_done']}, {member['datagrams_per_s']}/s,"
            f" leaves in {figure(member['leave_ms']['p99'])}"
        )
    if cluster := report["cluster"]:
        parts.append(
            f"from leader p99 {figure(cluster['from_leader_ms']['p99'])},"
            f" worst second {figure(cluster['worst_interval_p99_ms'])}"
        )
    if cluster and report["catch_up_ms"]:
        parts.append(f"peers' p99 {figure(undisturbed_p99(tables))}")
        parts.append(f"live p99 while catching up {figure(cluster['catching_up_p99_ms'])}")
    extras = ("violations", "packets_uncounted", "catch_up_ms", "takeover_ms", "backlog_mb_per_s")
    return "|".join(parts + [f"{name} {report[name]}" for name in extras if report[name]])


def run_case(keelway: str, request: str, common: list[str]) -> dict[str, Any]:
    """The testnet's report. Raises `DidNotRun` if it gives none."""
    case, *flags = request.split()
    name, seconds = case.split(":")
    command = [keelway, "testnet", *CASES[name].split(), "--seconds", seconds, *common, *flags]
    result = subprocess.run([*command, "--json"], capture_output=True, text=True, check=False)
    if not result.stdout:
        raise DidNotRun(f"did not run: {result.stderr.strip()[-200:]}")
    report: dict[str, Any] = json.loads(result.stdout)
    return report


def notes(report: dict[str, Any]) -> list[str]:
    """What spoils a run, and the figures that only some cases have."""
    found = [f"VOID({report['late_percent']:.0f}% late)"] if report["void"] else []
    if report["violations"]:
        found.append(f"{report['violations']} VIOLATIONS")
    if report["packets_uncounted"]:
        found.append(f"uncounted {report['packets_uncounted']}")
    if rounds := report["round_ms"]:
        found.append(f"round p99 {figure(rounds['p99'])}")
    if report["conflicts_expected"]:
        found.append(f"lies {report['conflicts_reported']}/{report['conflicts_expected']}")
    if member := report["member"]:
        found.append(f"duty {member['duty_done']:.2f} leave {figure(member['leave_ms']['p99'])}")
    return found


def cells(report: dict[str, Any]) -> list[str]:
    return [
        f"{report['packets_per_s'] / 1000:.0f}",
        f"{report['blocks_complete']}/{report['blocks_expected']}",
        *(figure(report["delivery_ms"][name]) for name in ("p50", "p99", "p999")),
        f"{report['node_cores']:.2f}",
        f"{report['receiving_cores']:.2f}",
        f"{report['node_rss_mib']:.0f}",
        f"{report['written_per_byte'] or 0:.2f}",
        ", ".join(notes(report)),
    ]


def measure(keelway: str, request: str, common: list[str]) -> list[str]:
    """Prints the run's own line, and returns its row of the table."""
    with tempfile.TemporaryDirectory() as tables:
        try:
            report = run_case(keelway, request, [*common, "--csv", tables])
        except DidNotRun as error:
            print(request, error, flush=True)
            return [request, *"-" * (len(COLUMNS.split()) - 2), "did not run"]
        print(request, describe(report, Path(tables)), *report["problems"][:3], flush=True)
        return [request, *cells(report)]


def expand(requests: list[str]) -> list[str]:
    """Replaces each group by its cases."""
    parts = (request.partition(":") for request in requests)
    return [f"{case}:{rest}" for name, _, rest in parts for case in GROUPS.get(name, [name])]


def print_table(rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print(" ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)).rstrip())


def main() -> None:
    names = f"Groups: {', '.join(GROUPS)}. Cases: {', '.join(CASES)}"
    parser = argparse.ArgumentParser(description=__doc__, epilog=names)
    parser.add_argument("requests", nargs="+", metavar="CASE:SECONDS")
    parser.add_argument("--keelway", default="target/release/keelway", help="runs the testnet")
    parser.add_argument("--program", help="what the nodes run; the default is --keelway")
    parser.add_argument("--flags", default="", help="for every case")
    parser.add_argument("--no-header", action="store_true")
    args = parser.parse_args()
    if not args.no_header:
        print(HEADER)
    common = args.flags.split() + ([f"--program={args.program}"] if args.program else [])
    rows = [measure(args.keelway, request, common) for request in expand(args.requests)]
    print_table([COLUMNS.split(), *rows])


if __name__ == "__main__":
    main()
