#!/usr/bin/env python3
"""Plants each fault of faults.toml in a scratch copy of the tree, and checks that its tests fail.

Exits with 0 if every fault was caught, 1 if one was missed, and 2 if one could not be tried.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

FOLDER = Path(__file__).resolve().parent
ROOT = FOLDER.parent
CORES_PER_COPY = 3
TEST_TIME_LIMIT = "5m"
CAUGHT, MISSED, ERROR = range(3)


class NoVerdict(Exception):
    """A test did not get to pass or fail."""


@dataclass(frozen=True)
class Fault:
    name: str
    file: str
    edits: list[list[str]]
    tests: list[str]

    def planted_in(self, source: str) -> str:
        for text, replacement in self.edits:
            if (count := source.count(text)) != 1:
                raise NoVerdict(f"{self.name}: {text!r} is in {self.file} {count} times, not once")
            source = source.replace(text, replacement)
        return source


def run(command: list[str], tree: Path) -> subprocess.CompletedProcess[str]:
    # A shared target folder would be left with planted builds in it.
    environment = os.environ | {"CARGO_TARGET_DIR": str(tree / "target"), "RUST_BACKTRACE": "0"}
    return subprocess.run(command, cwd=tree, env=environment, text=True, capture_output=True)


def cargo_test(tests: list[str]) -> list[str]:
    # The whole workspace, so that every test has the same features and shares one build.
    targets = {f"--test={test.split()[0]}" for test in tests}
    return ["cargo", "test", "--locked", "--quiet", "--color=never", "--workspace", *targets]


def build(tests: list[str], tree: Path) -> None:
    if (built := run([*cargo_test(tests), "--no-run"], tree)).returncode != 0:
        raise NoVerdict(f"it does not compile:\n{built.stderr}")


def failure(test: str, tree: Path) -> str | None:
    """What a test, given as "TARGET PATH", said when it failed. None if it passed."""
    command = [*cargo_test([test]), "--", "--exact", test.split()[1]]
    ran = run(["timeout", TEST_TIME_LIMIT, *command], tree)
    if "test result: FAILED. 0 passed; 1 failed" in ran.stdout:
        said = re.search(r"panicked at .*\n(.*)", ran.stdout)
        return said[1][:300] if said else "failed"
    if ran.returncode == 0 and "test result: ok. 1 passed" in ran.stdout:
        return None
    raise NoVerdict(f"{test} is missing, crashed or hung:\n{ran.stdout}{ran.stderr}")


def try_fault(fault: Fault, trees: SimpleQueue[Path]) -> int:
    tree = trees.get()
    file = tree / fault.file
    sound = file.read_text()
    try:
        file.write_text(fault.planted_in(sound))
        build(fault.tests, tree)
        failures = {test: failure(test, tree) for test in fault.tests}
    except NoVerdict as error:
        print(f"ERROR   {fault.name}: {error}", flush=True)
        return ERROR
    finally:
        file.write_text(sound)
        trees.put(tree)
    is_caught = None not in failures.values()
    lines = [f"{'caught' if is_caught else 'MISSED'}  {fault.name}"]
    lines += [f"          {test}: {said or 'PASSED'}" for test, said in failures.items()]
    print("\n".join(lines), flush=True)
    return CAUGHT if is_caught else MISSED


def copy_sources(tree: Path) -> None:
    listed = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "-z"]
    for name in subprocess.check_output(listed, cwd=ROOT, text=True).split("\0"):
        if (ROOT / name).is_file():
            (tree / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(ROOT / name, tree / name)


def try_all(faults: list[Fault], scratch: Path) -> int:
    first = scratch / "0"
    copy_sources(first)
    for fault in faults:
        fault.planted_in((first / fault.file).read_text())
    tests = sorted({test for fault in faults for test in fault.tests})
    print(f"Checking that {len(tests)} tests pass with nothing planted", flush=True)
    build(tests, first)
    for test in tests:
        if (said := failure(test, first)) is not None:
            raise NoVerdict(f"{test} fails with nothing planted: {said}")

    # One build is mostly a chain of crates, and leaves cores idle.
    copies = max(1, min(len(faults), len(os.sched_getaffinity(0)) // CORES_PER_COPY))
    trees: SimpleQueue[Path] = SimpleQueue()
    trees.put(first)
    for number in range(1, copies):
        trees.put(shutil.copytree(first, scratch / str(number)))
    with ThreadPoolExecutor(copies) as pool:
        verdicts = list(pool.map(lambda fault: try_fault(fault, trees), faults))
    print(f"{verdicts.count(CAUGHT)} of {len(faults)} caught")
    return max(verdicts)


def main() -> int:
    data = tomllib.loads((FOLDER / "faults.toml").read_text())
    faults = {name: Fault(name, **fields) for name, fields in data.items()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the faults to try; default: all")
    names: list[str] = parser.parse_args().names or list(faults)
    if unknown := [name for name in names if name not in faults]:
        parser.error(f"no fault is called {unknown[0]}; there are: {', '.join(faults)}")
    try:
        with tempfile.TemporaryDirectory(prefix="planted-") as scratch:
            return try_all([faults[name] for name in names], Path(scratch))
    except (NoVerdict, OSError, subprocess.CalledProcessError) as error:
        print(f"ERROR   {error}")
        return ERROR


if __name__ == "__main__":
    sys.exit(main())
