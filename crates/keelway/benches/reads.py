#!/usr/bin/env python3
"""Times the commands that read a log, on real nodes and the testnet's full load.

restart   fills the default log (17 GB, 4 minutes), kills the node, and runs `log verify`
commands  times `tail` and `fetch` on blocks of 4 MB and of 40 MB (1.3 GB, 1 minute)
"""

import argparse
import json
import math
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

HOST = "127.0.0.1"
START_IN = 3
KILLS = 8
SECONDS_BETWEEN_KILLS = 4.05  # Each start falls at another point of a 400 ms slot.
SECONDS_DOWN = 1
RUNS = 5
BLOCKS = 30


class Keelway:
    def __init__(self, program: str, folder: Path) -> None:
        self.program, self.folder = program, folder

    def output(self, *args: object) -> str:
        return subprocess.check_output([self.program, *map(str, args)], text=True)

    def timed(self, *args: object) -> float:
        began = time.monotonic()
        self.output(*args)
        return time.monotonic() - began

    @contextmanager
    def running(self, *args: object) -> Iterator["subprocess.Popen[str]"]:
        command = [self.program, *map(str, args)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.terminate()

    def plan(self, *args: object) -> dict[str, Any]:
        fixed = ("--hosts", HOST, "--port", free_port(), "--nodes", 1, "--load", "full")
        plan = json.loads(self.output("testnet", "plan", *fixed, "--start-in", START_IN, *args))
        return {**plan, "machines": {"loopback": HOST}}

    def test(self, plan: dict[str, Any]) -> tuple[tuple[object, ...], Path]:
        """The arguments that play the plan, and the folder in which that leaves its files."""
        name = f"test-{plan['start_unix_ms']}"
        path, records = self.folder / f"{name}.json", self.folder / f"{name}-records"
        path.write_text(json.dumps(plan))
        args = ("testnet", "host", path, "--host", 0, "--dir", self.folder, "--records", records)
        return (*args, "--roles", "nodes,leader,hostile,check"), self.folder / name


def free_port() -> int:
    with socket.create_server((HOST, 0)) as listener:
        return int(listener.getsockname()[1])


def duration(seconds: float) -> dict[str, int]:
    return {"secs": int(seconds), "nanos": int(seconds % 1 * 1e9)}


def report(what: str, unit: str, figures: list[float]) -> None:
    print(f"{what}, {unit}:", *(f"{figure:.0f}" for figure in sorted(figures)), flush=True)


def restart(keelway: Keelway, fill_seconds: int) -> None:
    starts = [fill_seconds + SECONDS_BETWEEN_KILLS * kill for kill in range(KILLS)]
    plan = keelway.plan("--seconds", starts[-1] + 3)
    plan["faults"] = [
        {"kind": "kill", "from": duration(at - SECONDS_DOWN), "to": duration(at), "nodes": [0]}
        for at in starts
    ]
    args, files = keelway.test(plan)
    data, events = files / "node-0", list[tuple[float, str]]()

    def note_events(lines: Iterable[str]) -> None:
        for line in lines:
            events.append((time.time() - plan["start_unix_ms"] / 1e3, line.split()[1]))

    with keelway.running(*args) as test:
        time.sleep(fill_seconds)
        # `tail` resumes by cursor. With --live it would first read all slots left open by loss.
        slot = plan["chain"]["slots"]["start"] + int((fill_seconds - START_IN) / 0.4)
        with keelway.running("tail", "--from-slot", slot, "--data-dir", data) as tail:
            threading.Thread(target=note_events, args=[tail.stdout], daemon=True).start()
            print(test.communicate()[0], end="")
    # Times run from when a start is due, so from before the exec. Nothing at all is `inf`.
    resumed, delivering = [], []
    for start in starts:
        later = (event for event in events if event[0] > start)
        restarted = next((at for at, kind in later if kind == "restart"), math.inf)
        first_range = next((at for at, kind in later if kind == "range"), math.inf)
        resumed.append((restarted - start) * 1e3)
        delivering.append((first_range - start) * 1e3)
    size = sum(file.stat().st_size for file in (data / "log").iterdir())
    print(f"log: {size / 2**30:.2f} GiB")
    report("start to the consumer's first event", "ms", resumed)
    report("start to its first new range", "ms", delivering)
    verify = ("log", "verify", "--data-dir", data, "--schedule", files / "schedule.json")
    report("log verify", "s", [keelway.timed(*verify) for _ in range(3)])


@contextmanager
def two_nodes(keelway: Keelway, files: Path, chain_version: int) -> Iterator[list[Path]]:
    """The test's node and an empty peer. The blocks are behind the window, so none is repaired."""
    folders = [files / "node-0", files / "empty"]
    peers, commands = files / "two-peers.txt", []
    for folder in folders:
        home, address = folder.with_suffix(".home"), f"{HOST}:{free_port()}"
        keelway.output("init", home, "--chain-version", chain_version, "--genesis-unix-ms", 0)
        identity = home / "identity.json"
        with peers.open("a") as file:
            print(base58(bytes(json.loads(identity.read_text())[32:])), address, 1, file=file)
        commands.append(
            ("run", "--config", files / "node.toml", "--schedule", files / "schedule.json")
            + ("--genesis-unix-ms", int(time.time() - 1000) * 1000, "--log-level", "error")
            + ("--data-dir", folder, "--listen", address, "--identity", identity, "--peers", peers)
        )
    with keelway.running(*commands[0]), keelway.running(*commands[1]):
        for folder in folders:
            # A ready node says that it has no such block, which is exit code 1.
            ask = [keelway.program, "fetch", "0", "00" * 32, "--data-dir", str(folder)]
            while subprocess.run(ask, capture_output=True).returncode != 1:
                time.sleep(0.2)
        yield folders


def base58(key: bytes) -> str:
    digits = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
    number, text = int.from_bytes(key), ""
    while number:
        number, digit = divmod(number, 58)
        text = digits[digit] + text
    return "1" * (len(key) - len(key.lstrip(b"\0"))) + text


def tail_blocks(keelway: Keelway, data: Path, *flags: str) -> tuple[float, list[str]]:
    """How long `tail` takes to print all the blocks, and their lines."""
    began = time.monotonic()
    with keelway.running("tail", "--data-dir", data, *flags) as tail:
        blocks = (line for line in tail.stdout or () if "block" in line[:40])
        lines = [next(blocks) for _ in range(BLOCKS)]
        return time.monotonic() - began, lines


def commands(keelway: Keelway, megabytes: int) -> None:
    plan = keelway.plan("--seconds", BLOCKS * 0.4, "--block-bytes", f"{megabytes}MB", "--noise", 0)
    args, files = keelway.test(plan)
    keelway.output(*args)
    # Fails if a busy machine lost a block.
    keelway.output("testnet", "report", files.with_suffix(".json"), f"{files}-records")
    with two_nodes(keelway, files, plan["chain"]["chain_version"]) as (holder, empty):
        for flags in ((), ("--json",)):
            runs = [tail_blocks(keelway, holder, *flags) for _ in range(RUNS)]
            speeds = [BLOCKS * megabytes / seconds for seconds, _ in runs]
            report(" ".join((f"{megabytes} MB blocks: tail", *flags)), "MB/s", speeds)
        # Blocks far apart, so that none is in a cache.
        blocks = [json.loads(line) for line in runs[0][1][:: BLOCKS // RUNS]]
        for source, data in (("the log", holder), ("a peer", empty)):
            times = []
            for block in blocks:
                time.sleep(0.5)  # Lets the peer's rate limit recover.
                times.append(keelway.timed("fetch", block["slot"], block["id"], "--data-dir", data))
            report(f"{megabytes} MB blocks: fetch from {source}", "ms", [1e3 * s for s in times])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["restart", "commands"])
    parser.add_argument("--keelway", default="target/release/keelway", help="the program")
    parser.add_argument("--dir", help="where the temporary folder goes; its disk is the one timed")
    parser.add_argument("--fill-seconds", type=int, default=180, help="load before the first kill")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir) as folder:
        keelway = Keelway(args.keelway, Path(folder))
        if args.what == "restart":
            restart(keelway, args.fill_seconds)
        else:
            for megabytes in (4, 40):
                commands(keelway, megabytes)


if __name__ == "__main__":
    main()
