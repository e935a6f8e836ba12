#!/usr/bin/env python3
"""Times `keelway submit` of 40 MB of plain bytes to one of four members on this machine.

The time runs from the end of the command's input until the block is durable. With several
programs, they take turns. The logs are in TMPDIR. The leader gets 8 cores, each other member 3,
and the command the rest.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

CORES = (8, 3, 3, 3)
BLOCK_BYTES = 40_000_000
SLOT_MS = 200


def on_cores(cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores))] if cores else []


def measure(program: str, folder: Path, blocks: int) -> list[int]:
    """The milliseconds for each block, in rising order."""
    members = [f"127.0.0.1:{18171 + 100 * n}" for n in range(len(CORES))]
    settings = ["--log-limit=256MiB", f"--slot-ms={SLOT_MS}"]
    new = [program, "chain", "new", str(folder / "chain"), *settings, "--member", *members]
    subprocess.run(new, check=True, capture_output=True)
    block = os.urandom(BLOCK_BYTES)
    for peers in folder.glob("chain/*/peers.txt"):
        peers.write_text(peers.read_text().replace("\n", " upload=25Gbit\n"))
    leader = (folder / "chain/1/peers.txt").read_text().split(members[0])[0].split()[-1]
    cores, nodes, times = sorted(os.sched_getaffinity(0)), [], []
    try:
        for number, count in enumerate(CORES, 1):
            run = [program, "run", "--config", str(folder / f"chain/{number}/keelway.toml")]
            run += ["--rotation", leader]
            nodes.append(subprocess.Popen(on_cores(cores[:count]) + run, stderr=subprocess.DEVNULL))
            cores = cores[count:]
        own = folder / "chain/1"
        submit = [*on_cores(cores), program, "submit", "--json", f"--config={own}/keelway.toml"]
        submit += [f"--identity={own}/identity.json"]
        time.sleep(1)
        for _ in range(blocks):
            # An empty block finds the present slot.
            slot = json.loads(subprocess.check_output([*submit, "--next", os.devnull]))["slot"] + 1
            command = [*submit, f"--slot={slot}", "-"]
            host = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert host.stdin and host.stdout
            host.stdin.write(block)
            began = time.monotonic()
            host.stdin.close()
            assert json.loads(host.stdout.readline())["slot"] == slot
            times.append(round(1000 * (time.monotonic() - began)))
            host.wait()
            time.sleep(2 * SLOT_MS / 1000)
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    return sorted(times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="builds of `keelway`")
    parser.add_argument("--blocks", type=int, default=9)
    args = parser.parse_args()
    for program in args.programs:
        with tempfile.TemporaryDirectory() as folder:
            print(program, measure(os.path.abspath(program), Path(folder), args.blocks), "ms")


if __name__ == "__main__":
    main()
