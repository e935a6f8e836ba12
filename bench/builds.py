"""What compare.py and stages.py share: running a case on one of several builds, and the floor."""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from node import CASES, CORES, NODE_CORES, run_case

# Short waits around a run, and a log that wraps within it, as a node's does nearly all its life.
COMMON_FLAGS = ["--start-in=2.5", "--settle=2"]
SMALL_LOG = "--node-arg=--log-limit=2GiB"


def new_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, epilog="Cases: " + ", ".join(CASES))
    parser.add_argument("--keelway", default="target/release/keelway", help="runs the testnet")
    parser.add_argument(
        "--build",
        action="append",
        metavar="'NAME[=FILE FLAG...]'",
        help="what the node runs, with any flags; repeatable; the file defaults to --keelway",
    )
    parser.add_argument("--cpu", choices=["portable", "avx2", "avx512"], help="the CPU path")
    parser.add_argument("--flags", default="", help="for the testnet, in every case")
    parser.add_argument("--floor-seconds", type=int, default=3)
    return parser


def has_follow(program: str) -> bool:
    """Releases up to 0.6.0 do not."""
    help_text = subprocess.run([program, "follow", "--help"], capture_output=True, check=False)
    return help_text.returncode == 0


def parse(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """The arguments, with `builds` as the testnet's flags for each build, by name."""
    args = parser.parse_args()
    if args.cpu:
        os.environ["KEELWAY_CPU"] = args.cpu
    args.builds = {}
    for build in args.build or ["this"]:
        name, _, command = build.partition("=")
        program, *flags = command.split() or [args.keelway]
        args.builds[name] = [f"--program={program}", *(f"--node-arg={it}" for it in flags)]
        if not has_follow(program):
            print(f"{name} has no Follow, so its consumers subscribe.", file=sys.stderr)
            args.builds[name].append("--stream=subscribe")
    return args


def run_build(args: argparse.Namespace, name: str, request: str) -> dict[str, Any]:
    flags = COMMON_FLAGS + args.flags.split() + args.builds[name]
    if "--log-limit" not in " ".join([CASES[request.split(":")[0]], request, *flags]):
        flags.append(SMALL_LOG)
    return run_case(args.keelway, request, flags)


def run_floor(args: argparse.Namespace, request: str) -> dict[str, Any]:
    """The floor for a case, in microseconds. It gets the cores that the case `lone` would."""
    command = [str(Path(args.keelway).with_name("keelway-floor"))]
    command.append(f"--seconds={args.floor_seconds}")
    command.append("spinning" if "dedicated" in request else "sleeping")
    if len(CORES) >= NODE_CORES + 3:
        command.append("--cores=" + ",".join(map(str, CORES[:2] + CORES[NODE_CORES:][:3])))
    floor: dict[str, Any] = json.loads(subprocess.check_output(command))
    return floor


def is_disturbed(floor: dict[str, Any]) -> bool:
    """Whether something else used the machine or its disk, so that runs beside it show nothing."""
    return bool(floor["p99"] > 4 * floor["p50"])
