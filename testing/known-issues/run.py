#!/usr/bin/env python3
"""Runs the scripts of bugs.toml on real processes, many at a time. It needs root.

A script exits 1 while its bug shows, 0 if it does not, and with another code if it could not run.
The scripts of a bug that the journal calls fixed must pass. Those of an open bug are expected to
fail, but races and slow machines change that, so they fail this program only with --strict.
A script with an error of its own always fails it.
"""

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
from collections import Counter
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import bugs
from bugs import Test

# The scripts mostly wait for slots to pass.
JOBS_PER_CORE = 2
GRACE_SECONDS = 1
# Of a failed script's output, since CI keeps no files.
SHOWN_CHARACTERS = 12_000
# A rig that is out of time gets this long to say where it waits.
REPORT_SECONDS = 30
# Errors that no race or slow machine causes. A wait that runs out gives None or False, and so can
# end in a `TypeError` or `AttributeError` that names their types.
SCRIPT_ERROR = re.compile(
    r"^(Name|UnboundLocal|Import|ModuleNotFound|Syntax|Indentation|Attribute|Type)Error: "
    r"(?!.*\b(NoneType|bool)\b).*",
    re.MULTILINE,
)


class Outcome(StrEnum):
    PASSED = "passed"
    FAILED = "FAILED"
    STILL_FAILS = "still fails"
    DID_NOT_SHOW = "did not show"
    COULD_NOT_RUN = "could not run"
    SKIPPED = "SKIPPED"

    @staticmethod
    def of_broken(test: Test) -> "Outcome":
        """A fixed bug's script that does not finish guards nothing, and may have met a hang."""
        return Outcome.FAILED if test.fixed else Outcome.COULD_NOT_RUN


class Job:
    """A running script, with a process group and a temporary folder of its own."""

    def __init__(self, test: Test, binary: Path, cores: list[int], logs: Path) -> None:
        self.test, self.cores, self.started = test, cores, time.monotonic()
        self.log = logs / f"{test.bug} {test.run}.log".replace(" ", "_")
        self.folder = tempfile.TemporaryDirectory(prefix="kw", ignore_cleanup_errors=True)
        # Some scripts run a node as another user.
        os.chmod(self.folder.name, 0o755)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*pinned, sys.executable, "-Bu", test.script, binary, *test.options],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": self.folder.name, "KW_SECONDS": str(test.limit)},
                start_new_session=True,
            )

    @property
    def seconds(self) -> float:
        return time.monotonic() - self.started

    def has_exited(self) -> bool:
        # Not reaped yet, so that no other process can get its group's id before `stop`.
        return bool(os.waitid(os.P_PID, self.process.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT))

    def outcome(self) -> tuple[Outcome, str]:
        output = self.log.read_text(errors="replace")
        if error := SCRIPT_ERROR.search(output):
            return Outcome.FAILED, f"the script is broken: {error[0][:200]}"
        if self.process.returncode == 0:
            return Outcome.PASSED if self.test.fixed else Outcome.DID_NOT_SHOW, ""
        # Python also exits 1 on an uncaught error.
        if self.process.returncode == 1 and "Traceback (most recent call last)" not in output:
            return (Outcome.FAILED, "it is back") if self.test.fixed else (Outcome.STILL_FAILS, "")
        return Outcome.of_broken(self.test), output.strip().rpartition("\n")[2][:200]


def stop(jobs: list[Job]) -> None:
    """Ends all that the jobs started. Their mounts and loop devices go with their namespaces."""

    def send(number: signal.Signals) -> None:
        for job in jobs:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(job.process.pid, number)

    # SIGTERM spares a namespace's first process. So a FUSE drive is gone before the last unmount,
    # which would otherwise wait for it.
    if not all(job.has_exited() for job in jobs):
        send(signal.SIGTERM)
        time.sleep(GRACE_SECONDS)
    send(signal.SIGKILL)
    for job in jobs:
        with contextlib.suppress(subprocess.TimeoutExpired):
            job.process.wait(GRACE_SECONDS)
        job.folder.cleanup()


@dataclass
class Cores:
    """Tests that measure a load take cores for themselves, and the others share the rest."""

    shared: list[int]
    reserved: list[int]
    most_sharing: int

    def pick(self, test: Test, running: list[Job]) -> list[int] | None:
        if not test.cores:
            has_room = sum(not job.test.cores for job in running) < self.most_sharing
            return self.shared if has_room else None
        taken = {core for job in running for core in job.cores}
        free = [core for core in self.reserved if core not in taken]
        return free[: test.cores] if len(free) >= test.cores else None


def run_all(tests: list[Test], args: argparse.Namespace) -> Counter[Outcome]:
    outcomes: Counter[Outcome] = Counter()

    def report(test: Test, outcome: Outcome, why: str, seconds: float = 0) -> None:
        outcomes[outcome] += 1
        line = f"{outcome:13} {seconds:4.0f} s  {test.bug:4}  {test.run}"
        print(f"{line}: {why}" if why else line, flush=True)

    usable = sorted(os.sched_getaffinity(0))
    # On a small machine, the tests that take cores wait until the others are done.
    is_small = len(usable) < 2 * max((test.cores for test in tests), default=0)
    half = len(usable) // 2
    shared = usable[:half] if not is_small and any(test.cores for test in tests) else usable
    cores = Cores(
        shared, usable if is_small else usable[half:], args.jobs or JOBS_PER_CORE * len(shared)
    )
    waiting = []
    for test in sorted(tests, key=lambda it: (bool(it.cores) == is_small, -it.seconds)):
        if test.cores > len(usable):
            report(test, Outcome.SKIPPED, f"it needs {test.cores} cores")
        else:
            waiting.append(test)

    running: list[Job] = []
    deadline = time.monotonic() + args.limit
    try:
        while (waiting or running) and time.monotonic() < deadline:
            # One start at a time, so that the scripts do not all set up at once.
            for test in waiting:
                if picked := cores.pick(test, running):
                    waiting.remove(test)
                    running.append(Job(test, args.binary, picked, args.logs))
                    break
            time.sleep(0.2)
            for job in list(running):
                has_exited = job.has_exited()
                if has_exited or job.seconds > job.test.limit + REPORT_SECONDS:
                    stop([job])
                    running.remove(job)
                    too_slow = Outcome.of_broken(job.test), "too slow"
                    outcome, why = job.outcome() if has_exited else too_slow
                    report(job.test, outcome, why, job.seconds)
                    if outcome == Outcome.FAILED:
                        output = job.log.read_text(errors="replace")[-SHOWN_CHARACTERS:]
                        print(textwrap.indent(output, "    "), flush=True)
    finally:
        stop(running)
    for job in running:
        report(job.test, Outcome.of_broken(job.test), "the time ran out", job.seconds)
    for test in waiting:
        report(test, Outcome.of_broken(test), "the time ran out before its turn")
    return outcomes


def is_named(test: Test, names: list[str]) -> bool:
    own = {str(test.bug), test.script.stem, "fixed" if test.fixed else "open"}
    if test.fixed:
        own.add("fixed-timed" if test.cores else "fixed-untimed")
    return bool(own & set(names))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binary", nargs="?", type=Path, help="a `keelway`; with none, only the list is checked")
    add(
        "names",
        nargs="*",
        help=(
            "bugs' numbers, scripts' names, `open`, `fixed`, `fixed-timed` for those of `fixed` "
            "that judge a load by the clock, or `fixed-untimed` for the others; default: all"
        ),
    )
    add("--strict", action="store_true", help="also fail unless each open bug shows")
    add("-j", "--jobs", type=int, help="scripts at a time; the default is two for each core")
    add("--limit", type=int, default=3600, help="seconds for the whole run")
    add("--logs", type=Path, default=bugs.ROOT / "target/known-issues/logs")
    args = parser.parse_intermixed_args()

    if not args.binary:
        wrong = bugs.disagreements()
        print(*wrong or ["The list, the known issues and the journal agree."], sep="\n")
        return int(bool(wrong))
    if not args.binary.is_file():
        parser.error(f"there is no {args.binary}")
    args.binary = args.binary.resolve()

    tests = [test for bug in bugs.read_list().values() for test in bug.tests]
    if unknown := [it for it in args.names if not any(is_named(test, [it]) for test in tests)]:
        parser.error(f"these name no script: {' '.join(unknown)}")
    args.logs.mkdir(parents=True, exist_ok=True)
    print(f"Each script's output is in {args.logs}.")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    outcomes = run_all([it for it in tests if not args.names or is_named(it, args.names)], args)
    counts = ", ".join(f"{it}: {outcomes[it]}" for it in Outcome if outcomes[it])
    print(f"Of {outcomes.total()} scripts, {counts}")
    unseen = outcomes.total() - outcomes[Outcome.PASSED] - outcomes[Outcome.STILL_FAILS]
    return int(bool(outcomes[Outcome.FAILED] or args.strict and unseen))


if __name__ == "__main__":
    sys.exit(main())
