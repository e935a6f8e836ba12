#!/usr/bin/env python3
"""Holds a node with --solana-gossip against a real solana-test-validator.

    AGAVE_BIN=FOLDER testing/agave/run.py KEELWAY [tower] [alpenglow]

FOLDER has Agave's solana-test-validator. The script needs root and nft, and runs on loopback
in a network namespace of its own. Through loss and restarts, a follower must get every final block
as getBlock gives it.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from entries import Block, read_block

RPC = "http://127.0.0.1:8899"
# Agave binds some ports from 8000 up, whatever its range.
GOSSIP_PORT, TURBINE_PORT = 7001, 7002
PATIENCE_S = 120
SOL = 10**9
# The node's window is this short, so that an outage of a few times as many slots reaches behind it.
WINDOW_SLOTS = 20
# Any key will do. Each airdrop to it is a transaction.
ACCOUNT = "US517G5965aydkZ46HS38QLi7UQiSojurfbQfKCELFx"


def rpc(method: str, *params: object) -> Any:  # noqa: ANN401 - each method's JSON differs
    """The result, or None while the validator gives none."""
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    request = urllib.request.Request(RPC, body, {"content-type": "application/json"})
    try:
        with urllib.request.urlopen(request, timeout=10) as reply:
            return json.load(reply).get("result")
    except OSError:
        return None


def slot(commitment: str = "processed") -> int:
    return rpc("getSlot", {"commitment": commitment}) or 0


def balance() -> int:
    result = rpc("getBalance", ACCOUNT, {"commitment": "processed"})
    return result["value"] if result else 0


def wait(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)


def make_slots(count: int) -> None:
    """Sends transactions until the chain has made so many more slots, and has taken ten of them."""
    wait("the validator", slot)
    end, least_balance = slot() + count, balance() + 20 * SOL

    def has_ended() -> bool:
        rpc("requestAirdrop", ACCOUNT, SOL + time.monotonic_ns() % SOL)
        return slot() >= end and balance() >= least_balance

    wait(f"slot {end}", has_ended)


class Process:
    """A program that can be killed and started again. All its runs write to one log."""

    def __init__(self, name: str, command: list[str]) -> None:
        self.command, self.log = command, Path(f"{name}.log")
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.child = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def kill(self) -> None:
        self.child.kill()
        self.child.wait()


@contextlib.contextmanager
def dropping(rule: str) -> Iterator[None]:
    table = (
        f"table ip loss {{ chain input {{ type filter hook input priority 0; {rule} drop; }}; }}"
    )
    subprocess.run(["nft", table], check=True)
    yield
    subprocess.run(["nft", "delete table ip loss"], check=True)


class Run:
    """A validator, a node and a follower, in the current folder."""

    def __init__(self, keelway: str, consensus: str, processes: contextlib.ExitStack) -> None:
        self.keelway, self.processes = keelway, processes
        validator = [
            str(Path(os.environ["AGAVE_BIN"], "solana-test-validator")),
            "--quiet",
            "--ledger=ledger",
        ]
        validator += [
            "--bind-address=127.0.0.1",
            "--gossip-port=10000",
            "--dynamic-port-range=10000-10060",
        ]
        validator += ["--slots-per-epoch=64"]
        self.validator = self.start(
            "validator", validator + ["--alpenglow"] * (consensus == "alpenglow")
        )
        wait("the first final slots", lambda: slot("finalized") > 2)
        node = [
            keelway,
            "run",
            f"--rpc={RPC}",
            "--slot-ms=400",
            "--data-dir=data",
            "--log-limit=1GiB",
        ]
        node += [f"--listen=127.0.0.1:{TURBINE_PORT}", f"--solana-gossip=127.0.0.1:{GOSSIP_PORT}"]
        self.node = self.start("node", [*node, f"--window-behind={WINDOW_SLOTS}", "--owners=1"])
        self.wait_for_turbine()
        self.next_slot = slot()
        self.start(
            "follower",
            [keelway, "follow", "--data-dir=data", f"--from-slot={self.next_slot}", "--out=blocks"],
        )

    def start(self, name: str, command: list[str]) -> Process:
        process = Process(name, command)
        self.processes.callback(process.kill)
        return process

    def status(self) -> dict[str, Any]:
        done = subprocess.run(
            [self.keelway, "status", "--data-dir=data", "--json"], capture_output=True, check=False
        )
        status: dict[str, Any] = json.loads(done.stdout or "{}")
        return dict(status.get("status", status))

    def wait_for_turbine(self) -> None:
        def unrepaired_sets() -> int:
            status = self.status()
            return int(status.get("recoveries", 0) - status.get("repaired_sets", 0))

        enough = unrepaired_sets() + 20
        wait("sets that Turbine alone has brought", lambda: unrepaired_sets() > enough)

    def compare(self, after: str) -> None:
        """Checks each final block since the last call."""
        first, last = self.next_slot, slot()
        wait(f"slot {last} to be final", lambda: slot("finalized") > last)
        slots, transactions = rpc("getBlocks", first, last), 0
        config = {
            "transactionDetails": "signatures",
            "rewards": False,
            "maxSupportedTransactionVersion": 1,
        }
        for number in slots:
            path, final = Path(f"blocks/{number}.block"), rpc("getBlock", number, config)
            wait(f"block {number}", path.exists)
            # A lone validator that was killed may sign its last slots again.
            versions = [read_block(it.read_bytes()) for it in path.parent.glob(f"{number}.*block")]
            assert Block(final["blockhash"], final["signatures"]) in versions, (
                f"block {number} differs"
            )
            transactions += len(final["signatures"])
        assert len(slots) >= 10 and transactions >= 10, "the chain made too little"
        print(f"  {after}: {len(slots)} blocks and {transactions} transactions equal getBlock's")
        self.next_slot = last + 1

    def go_through_faults(self) -> None:
        make_slots(20)
        self.compare("no faults")

        repaired = self.status()["repaired_sets"]
        with dropping(f"udp dport {TURBINE_PORT} numgen random mod 100 < 55"):
            make_slots(30)
        assert self.status()["repaired_sets"] > repaired + 20, "the loss left no sets short"
        self.compare("55% loss")

        self.node.kill()
        make_slots(3 * WINDOW_SLOTS)
        self.node.start()
        self.wait_for_turbine()
        self.compare("the node was down for three windows")

        self.validator.kill()
        self.validator.start()
        wait("the validator to replay its ledger", lambda: slot() >= self.next_slot)
        make_slots(20)
        self.wait_for_turbine()
        self.compare("the validator restarted")


def main() -> None:
    if (
        len(sys.argv) < 2
        or "AGAVE_BIN" not in os.environ
        or not set(sys.argv[2:]) <= {"tower", "alpenglow"}
    ):
        sys.exit(__doc__)
    if not os.environ.get("KEELWAY_IN_NAMESPACE"):
        command = ["unshare", "--net", sys.executable, "-uB", *sys.argv]
        os.execvpe(command[0], command, {**os.environ, "KEELWAY_IN_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    keelway = os.path.abspath(sys.argv[1])
    os.environ["AGAVE_BIN"] = os.path.abspath(os.environ["AGAVE_BIN"])
    for consensus in sys.argv[2:] or ["tower", "alpenglow"]:
        print(consensus)
        with (
            tempfile.TemporaryDirectory() as folder,
            contextlib.chdir(folder),
            contextlib.ExitStack() as processes,
        ):
            try:
                Run(keelway, consensus, processes).go_through_faults()
            except Exception:
                subprocess.run([keelway, "status", "--data-dir=data"], check=False)
                subprocess.run("tail -n 20 *.log", shell=True, check=False)
                raise


if __name__ == "__main__":
    main()
