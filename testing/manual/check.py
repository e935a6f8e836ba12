#!/usr/bin/env python3
"""Runs the commands of the manual's start pages as they are written, and checks their output.

Usage: check.py PATH/TO/keelway [PAGE...]

Each page gets one bash, an empty folder, and network and process namespaces of its own. Every
command in its `console` blocks must succeed, and print the lines that the page shows, apart from
numbers, keys and hashes. A line `...` stands for output that the page leaves out. A line `^C`
ends the command once it has printed the others. Blocks in other languages are not run.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import running_chain
from transcript import Step, steps_of

ROOT = Path(__file__).resolve().parents[2]
PAGES = [
    "README.md",
    "docs/quick-start.md",
    "docs/own-chain.md",
    "docs/joining.md",
    "docs/observers.md",
    "docs/moving.md",
]
NEEDS_RUNNING_CHAIN = re.compile(r"\$(RPC|ENTRYPOINT|UPSTREAM)\b")
# A reader repeats these until a node has started, or a block has reached it.
REPEATABLE = re.compile(r"keelway (status|doctor) ")
# Only so that a step that hangs is named.
PATIENCE_SECONDS = float(os.environ.get("PATIENCE_SECONDS", 300))
POLL_SECONDS = 0.05
IN_NAMESPACES = "--in-namespaces"
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


class StepFailed(Exception):
    pass


class Terminal:
    """One bash with job control, so that variables and background jobs outlast each command."""

    def __init__(self, folder: Path, scratch: Path, variables: dict[str, str]) -> None:
        self.scratch, self.commands_run = scratch, 0
        self.bash = subprocess.Popen(
            ["bash", "-o", "pipefail"],
            stdin=subprocess.PIPE,
            cwd=folder,
            env=os.environ | variables,
        )

    def type(self, line: str) -> None:
        assert self.bash.stdin
        os.write(self.bash.stdin.fileno(), f"{line}\n".encode())

    def run(self, step: Step, deadline: float) -> str:
        """Returns the output, if the command did what the page shows."""
        self.commands_run += 1
        output, result = (self.scratch / f"{self.commands_run}.{end}" for end in ("out", "result"))
        output.touch()
        result.touch()
        command = f"{{ {step.command}\n}} >{output} 2>&1 </dev/null"
        if step.is_interrupted():
            # Job control gives it a process group, which Ctrl-C would signal as a whole.
            self.type(f"set -m; {command} & set +m; disown; echo $! >{result}")
        else:
            self.type(f"{command}; echo $? >{result}")

        def has_finished() -> bool:
            if not result.read_text().endswith("\n"):
                return False
            return not step.is_interrupted() or not step.lines_missing_from(output.read_text())

        while not has_finished():
            if time.monotonic() > deadline:
                missing = step.lines_missing_from(output.read_text())
                raise StepFailed(f"{output.read_text()}It did not finish, and lacks {missing}")
            time.sleep(POLL_SECONDS)
        if step.is_interrupted():
            os.killpg(int(result.read_text()), signal.SIGTERM)
        elif exit_code := int(result.read_text()):
            raise StepFailed(f"{output.read_text()}It exited with {exit_code}")
        if missing := step.lines_missing_from(output.read_text()):
            raise StepFailed(f"{output.read_text()}Its output lacks {missing}")
        return output.read_text()

    def run_patiently(self, step: Step) -> str:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while REPEATABLE.match(step.command) and time.monotonic() < deadline:
            try:
                return self.run(step, deadline + PATIENCE_SECONDS)
            except StepFailed:
                time.sleep(POLL_SECONDS)
        return self.run(step, time.monotonic() + PATIENCE_SECONDS)


def run_page(page: Path, scratch: Path) -> bool:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    folder = scratch / "reader-folder"
    folder.mkdir()
    steps = steps_of(page.read_text())
    needs_chain = any(NEEDS_RUNNING_CHAIN.search(step.command) for step in steps)
    terminal = Terminal(
        folder, scratch, running_chain.start(scratch, folder) if needs_chain else {}
    )
    for step in steps:
        print(f"$ {step.command}", flush=True)
        try:
            print(terminal.run_patiently(step), end="")
        except StepFailed as failure:
            print(f"{failure}\nFAILED: {page}:{step.line_number}")
            for log in sorted(scratch.rglob("*.log")):
                print(f"--- {log.name}", *log.read_text().splitlines()[-20:], sep="\n")
            return False
    print(f"{page.name}: {len(steps)} commands ran as shown\n")
    return bool(steps)


def check(program: Path, page: Path) -> bool:
    """The end of the process namespace ends all that the page has started."""
    as_root = ["--map-root-user"] if os.geteuid() else []
    path = f"{program.parent}:{os.environ['PATH']}:/usr/sbin:/sbin"
    with tempfile.TemporaryDirectory() as scratch:
        command = [*UNSHARE, *as_root, sys.executable, __file__, IN_NAMESPACES, str(page), scratch]
        return subprocess.run(command, env=os.environ | {"PATH": path}).returncode == 0


def main() -> bool:
    match sys.argv[1:]:
        case [flag, page, scratch] if flag == IN_NAMESPACES:
            return run_page(Path(page), Path(scratch))
        case [program, *named] if Path(program).name == "keelway":
            pages = [Path(name) for name in named] or [ROOT / name for name in PAGES]
            return all([check(Path(program).resolve(), page) for page in pages])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
