#!/usr/bin/env python3
"""Runs the tests of the open bugs, each of which is expected to fail. It needs root.

A script exits 1 while its bug shows, 0 if it does not, and with another code if it could not run.
Races and slow machines change that, so by default no script's outcome fails this program. It fails
if bugs.toml, the README and journal/bugs disagree, or if a script is missing or does not compile.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path

import bugs
from bugs import Test

# The scripts mostly wait for slots to pass.
JOBS_PER_CORE = 3
GRACE_SECONDS = 1


class Outcome(StrEnum):
    STILL_FAILS = "still fails"
    DID_NOT_SHOW = "did not show"
    COULD_NOT_RUN = "could not run"


class Job:
    """A running script, with a process group and a temporary folder of its own."""

    def __init__(self, test: Test, binary: Path, cores: list[int], logs: Path) -> None:
        self.test, self.cores, self.started = test, cores, time.monotonic()
        self.log = logs / f"{test.bug} {test.run}.log".replace(" ", "_")
        self.folder = tempfile.TemporaryDirectory(prefix="kw", ignore_cleanup_errors=True)
        pinned = ["taskset", "-c", ",".join(map(str, cores))]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*pinned, sys.executable, "-B", test.script, binary, *test.options],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"TMPDIR": self.folder.name},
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
        if self.process.returncode == 0:
            return Outcome.DID_NOT_SHOW, ""
        # Python also exits 1 on an uncaught error.
        if self.process.returncode == 1 and "Traceback (most recent call last)" not in output:
            return Outcome.STILL_FAILS, ""
        return Outcome.COULD_NOT_RUN, output.strip().rpartition("\n")[2][:200]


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
        line = f"{outcome:13} {seconds:4.0f} s  {test.bug:3}  {test.run}"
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
            report(test, Outcome.COULD_NOT_RUN, f"it needs {test.cores} cores")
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
                if has_exited or job.seconds > args.script_limit:
                    stop([job])
                    running.remove(job)
                    outcome = job.outcome() if has_exited else (Outcome.COULD_NOT_RUN, "too slow")
                    report(job.test, *outcome, job.seconds)
    finally:
        stop(running)
    for job in running:
        report(job.test, Outcome.COULD_NOT_RUN, "the time ran out", job.seconds)
    for test in waiting:
        report(test, Outcome.COULD_NOT_RUN, "the time ran out before its turn")
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binary", nargs="?", type=Path, help="a `keelway`; with none, only the list is checked")
    add("numbers", nargs="*", type=int, metavar="bug", help="the default is all")
    add("--strict", action="store_true", help="fail unless every test still fails")
    add("--prune", action="store_true", help="first take out the bugs that the journal calls fixed")
    add("-j", "--jobs", type=int, help="scripts at a time; the default is three for each core")
    add("--limit", type=int, default=3600, help="seconds for the whole run")
    add("--script-limit", type=int, default=600, help="seconds for each script")
    add("--logs", type=Path, default=bugs.README.with_name("target") / "known-issues/logs")
    args = parser.parse_intermixed_args()

    if args.prune:
        bugs.prune()
    if wrong := bugs.disagreements():
        print(*wrong, "After a fix, run this with --prune.", sep="\n")
        return 1
    listed = bugs.read_list()
    if unknown := set(args.numbers) - listed.keys():
        parser.error(f"these are not open bugs: {sorted(unknown)}")
    if not args.binary:
        print(f"The list, the README and the journal agree on {len(listed)} open bugs.")
        return 0
    if not args.binary.is_file():
        parser.error(f"there is no {args.binary}")
    args.binary = args.binary.resolve()

    chosen = {number: listed[number] for number in args.numbers or listed}
    for number, bug in chosen.items():
        if bug.untested:
            print(f"{'untested':21} {number:3}  {bug.untested}")
    args.logs.mkdir(parents=True, exist_ok=True)
    print(f"Each script's output is in {args.logs}.")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    outcomes = run_all([test for bug in chosen.values() for test in bug.tests], args)
    print(
        f"{len(chosen)} open bugs, {sum(not bug.tests for bug in chosen.values())} with no test.",
        f"Of {outcomes.total()} tests,",
        ", ".join(f"{outcome}: {outcomes[outcome]}" for outcome in Outcome),
    )
    return int(args.strict and outcomes[Outcome.STILL_FAILS] < outcomes.total())


if __name__ == "__main__":
    sys.exit(main())
