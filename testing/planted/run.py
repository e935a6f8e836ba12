#!/usr/bin/env python3
"""Plants each fault of faults/ in a scratch copy of the tree, and checks that its tests fail.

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
ROOT = FOLDER.parents[1]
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
                raise NoVerdict(f"{text!r} is in {self.file} {count} times, not once")
            source = source.replace(text, replacement)
        return source


def defines(test: str) -> bool:
    """Whether a target of that name has a function of that name."""
    target, path = test.split()
    files = [file for it in ROOT.glob(f"*/*/tests/{target}") for file in it.rglob("*.rs")]
    files += ROOT.glob("*/*/src/**/*.rs" if target == "lib" else f"*/*/tests/{target}.rs")
    return any(f"fn {path.split('::')[-1]}(" in file.read_text() for file in files)


def staleness(fault: Fault) -> str | None:
    """Why a fault no longer fits the tree, as far as can be told without compiling."""
    try:
        fault.planted_in((ROOT / fault.file).read_text())
    except (NoVerdict, OSError) as error:
        return str(error)
    return next((f"there is no test {test}" for test in fault.tests if not defines(test)), None)


def run(command: list[str], tree: Path) -> subprocess.CompletedProcess[str]:
    # A shared target folder would be left with planted builds in it.
    environment = os.environ | {"CARGO_TARGET_DIR": str(tree / "target"), "RUST_BACKTRACE": "0"}
    return subprocess.run(command, cwd=tree, env=environment, text=True, capture_output=True)


def cargo_test(tests: list[str]) -> list[str]:
    # The whole workspace, so that every test has the same features and shares one build.
    names = {test.split()[0] for test in tests}
    targets = {"--lib" if name == "lib" else f"--test={name}" for name in names}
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


def passes_unplanted(test: str, tree: Path) -> bool:
    try:
        said = failure(test, tree)
    except NoVerdict as error:
        said = str(error)
    if said is not None:
        print(f"ERROR   {test} fails with nothing planted: {said}", flush=True)
    return said is None


def try_fault(fault: Fault, trees: SimpleQueue[Path], sound_tests: set[str]) -> int:
    if not sound_tests.issuperset(fault.tests):
        print(f"ERROR   {fault.name}: a test of it fails with nothing planted", flush=True)
        return ERROR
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
    # One build is mostly a chain of crates, and leaves cores idle.
    copies = max(1, min(len(faults), len(os.sched_getaffinity(0)) // CORES_PER_COPY))
    first = scratch / "0"
    copy_sources(first)
    tests = sorted({test for fault in faults for test in fault.tests})
    print(f"Checking that {len(tests)} tests pass with nothing planted", flush=True)
    build(tests, first)
    with ThreadPoolExecutor(copies) as pool:
        passes = pool.map(lambda test: passes_unplanted(test, first), tests)
        sound = {test for test, has_passed in zip(tests, passes, strict=True) if has_passed}

    trees: SimpleQueue[Path] = SimpleQueue()
    trees.put(first)
    for number in range(1, copies):
        trees.put(shutil.copytree(first, scratch / str(number)))
    with ThreadPoolExecutor(copies) as pool:
        verdicts = list(pool.map(lambda fault: try_fault(fault, trees, sound), faults))
    print(f"{verdicts.count(CAUGHT)} of {len(faults)} caught")
    return max(verdicts)


def main() -> int:
    # Read as one document, so that a name that is used twice is an error.
    data = tomllib.loads("".join(file.read_text() for file in sorted(FOLDER.glob("faults/*.toml"))))
    faults = {name: Fault(name, **fields) for name, fields in data.items()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the faults to try; default: all")
    parser.add_argument("--check", action="store_true", help="only look for their texts and tests")
    arguments = parser.parse_args()
    names: list[str] = arguments.names or list(faults)
    if unknown := [name for name in names if name not in faults]:
        parser.error(f"no fault is called {unknown[0]}; there are: {', '.join(faults)}")
    stale = [f"ERROR   {name}: {why}" for name in names if (why := staleness(faults[name]))]
    if stale or arguments.check:
        print("\n".join(stale) or f"All {len(names)} faults fit the tree.")
        return ERROR if stale else CAUGHT
    try:
        with tempfile.TemporaryDirectory(prefix="planted-") as scratch:
            return try_all([faults[name] for name in names], Path(scratch))
    except (NoVerdict, OSError, subprocess.CalledProcessError) as error:
        print(f"ERROR   {error}")
        return ERROR


if __name__ == "__main__":
    sys.exit(main())
