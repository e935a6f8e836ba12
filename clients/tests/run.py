"""Runs each case on each client, side by side. `clients/check` installs them and calls this."""

import argparse
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from cases import CASES
from rig import Programs, Rig
from speed import measure
from validators import validators_agree_across_kills_and_a_wipe

CLIENTS = Path(__file__).resolve().parents[1]

parser = argparse.ArgumentParser("clients/check")
parser.add_argument("installed", type=Path, help=argparse.SUPPRESS)
parser.add_argument("rust_driver", type=Path, help=argparse.SUPPRESS)
parser.add_argument("keelway", type=Path, help="the node's program")
parser.add_argument("words", nargs="*", help="run only what has all of these in its name")
parser.add_argument("--jobs", type=int, default=6, help="how many cases run at a time")
parser.add_argument("--bench", action="store_true", help="time the clients instead")
args = parser.parse_intermixed_args()
node_folder = args.installed.resolve() / "typescript"
programs = Programs(
    keelway=args.keelway.resolve(),
    drivers={
        "python": [sys.executable, str(CLIENTS / "tests/driver.py")],
        "typescript": ["node", str(node_folder / "driver.mjs")],
        "rust": [str(args.rust_driver.resolve())],
    },
    validators={
        "python": [sys.executable, str(CLIENTS / "python/examples/validator.py")],
        "typescript": ["node", str(node_folder / "validator.mjs")],
        "rust": [str(args.rust_driver.resolve().with_name("longest_chain"))],
    },
)


def passes(language: str, case: Callable[[Rig], None]) -> bool:
    began, failure = time.monotonic(), ""
    with ExitStack() as cleanup:
        rig = Rig(programs, language, cleanup)
        try:
            case(rig)
        except Exception:
            failure = traceback.format_exc() + (rig.folder / "errors").read_text()[-2000:]
    verdict = "FAILED" if failure else "ok"
    print(
        f"{verdict} {language} {case.__name__} ({time.monotonic() - began:.1f} s)\n{failure}",
        end="",
        flush=True,
    )
    return not failure


runs = [(it, case) for case in ([measure] if args.bench else CASES) for it in programs.drivers]
if not args.bench:
    runs.insert(0, ("examples", validators_agree_across_kills_and_a_wipe))
chosen = [run for run in runs if all(it in f"{run[0]} {run[1].__name__}" for it in args.words)]
if not chosen:
    parser.error("no case has those words in its name")
with ThreadPoolExecutor(1 if args.bench else args.jobs) as threads:
    results = list(threads.map(lambda run: passes(*run), chosen))
print(f"{sum(results)} of {len(results)} passed")
sys.exit(not all(results))
