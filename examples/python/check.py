"""Checks read_blocks.py against a real node: `examples/python/check PATH/TO/keelway`.

Both are killed in the middle of a block, twice, and the second time the node's disk is wiped. Then
a wiped node gives up a third block, and a later one has it, so that it comes as `late`. The example
must then hold the blocks that `keelway replay` makes of the same packets. Last, it is given a `gap`
for all three, on the folder of that replay, and must get them from History. So it must for a slot
that is `lost`, and for one that History could not give at first. A `late` with another id must
replace the block that it has.
"""

import json
import shutil
import sqlite3
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import MagicMock, patch

import grpc
from read_blocks import SCHEMA, Event, Node, apply, fetch_next, follow, saved_cursor

from keelway import Client, messages

PATIENCE_SECONDS = 120
FRAGMENTS_PER_CALL = 1000


def udp_payloads(pcap: Path) -> list[bytes]:
    """Reads the testnet's captures: little-endian pcap of Ethernet, IPv4 and UDP."""
    data, at, payloads = pcap.read_bytes(), 24, []
    while at < len(data):
        (length,) = struct.unpack_from("<I", data, at + 8)
        payloads.append(data[at + 16 + 14 + 20 + 8 : at + 16 + length])
        at += 16 + length
    return payloads


def slot_of(fragment: bytes) -> int:
    return int.from_bytes(fragment[65:73], "little")


def set_of(fragment: bytes) -> int:
    return int.from_bytes(fragment[79:83], "little")


@contextmanager
def running(*command: str | Path) -> Iterator[None]:
    """Runs a program, and ends it with SIGKILL."""
    with subprocess.Popen(command) as process:
        try:
            yield
            assert process.poll() is None, f"{command[:2]} ended by itself"
        finally:
            process.kill()


def wait_until(what: str, is_so: Callable[[], Any]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_so():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


def submit(data_dir: Path, tip_slot: int, fragments: list[bytes]) -> None:
    with Client(data_dir) as client, client.stub() as node:
        tip = messages.SetTipRequest(slot=tip_slot)
        node.SetTip(tip, wait_for_ready=True, timeout=PATIENCE_SECONDS)
        for at in range(0, len(fragments), FRAGMENTS_PER_CALL):
            batch = fragments[at : at + FRAGMENTS_PER_CALL]
            node.SubmitFragments(messages.SubmitFragmentsRequest(fragments=batch))


def take(db: sqlite3.Connection, node: Node, *events: Event) -> None:
    """Applies these events, and makes the calls that a newly started example would."""
    with db:
        for event in events:
            apply(db, event)
    due: dict[Any, float] = {}
    while fetch_next(db, node, due):
        pass


def check(keelway: Path, folder: Path, db: sqlite3.Connection) -> None:
    made = subprocess.check_output(
        [keelway, "testnet", "capture", "honest", "--blocks=3", "--out", folder]
    )
    chain = [
        f"--schedule={folder}/schedule.json",
        f"--chain-version={json.loads(made)['chain_version']}",
    ]
    pcap, expected, data_dir = folder / "fragments.pcap", folder / "expected", folder / "node"
    subprocess.check_output(
        [keelway, "replay", pcap, *chain, "--data-dir", folder / "replay", "--out", expected]
    )
    fragments = udp_payloads(pcap)
    first, second, third = slots = sorted(set(map(slot_of, fragments)))

    settings = ["--listen=127.0.0.1:0", "--genesis-unix-ms=0", "--tip=host", "--log-level=warn"]

    def run_until(slot: int, index: int, query: str, *more: str) -> None:
        """Sends all fragments up to that set, and kills both programs once `query` has a row."""
        example = Path(__file__).with_name("read_blocks.py")
        with (
            running(sys.executable, example, data_dir, folder / "blocks.db"),
            running(keelway, "run", *chain, *settings, *more, "--data-dir", data_dir),
        ):
            sent = [f for f in fragments if (slot_of(f), set_of(f)) <= (slot, index)]
            submit(data_dir, slot, sent if slot in slots else [])
            wait_until(query, lambda: db.execute(query).fetchone())

    run_until(first, 9600, f"SELECT 1 FROM ranges WHERE slot = {first} AND start >= 3200")
    run_until(second, 9600, f"SELECT 1 FROM ranges WHERE slot = {second} AND start >= 3200")
    shutil.rmtree(data_dir)
    run_until(second, 1 << 16, f"SELECT 1 FROM blocks WHERE slot = {second}")
    run_until(third, 9600, f"SELECT 1 FROM ranges WHERE slot = {third} AND start >= 3200")
    shutil.rmtree(data_dir)
    run_until(
        third + 100, 0, "SELECT 1 WHERE NOT EXISTS (SELECT 1 FROM ranges)", "--window-behind=2"
    )
    shutil.rmtree(data_dir)
    run_until(third, 1 << 16, f"SELECT 1 FROM blocks WHERE slot = {third}")

    blocks = dict(db.execute("SELECT slot, data FROM blocks"))
    assert blocks == {slot: (expected / f"{slot}.block").read_bytes() for slot in slots}
    assert db.execute("SELECT 1 FROM ranges").fetchone() is None

    with db:
        db.execute("DELETE FROM blocks WHERE slot != ?", (second,))
        db.execute("DELETE FROM missing")
    with running(keelway, "run", *chain, *settings, "--data-dir", folder / "replay"):
        submit(folder / "replay", third, [])
        with Client(folder / "replay") as client, client.stub() as node, db:
            gap = messages.Event(gap=messages.Gap(first_slot=first, last_slot=third))
            take(db, node, gap)
            db.execute("DELETE FROM blocks WHERE slot = ?", (second,))
            lost = messages.Event(abandoned=messages.Abandoned(slot=second, reason="lost"))
            take(db, node, lost)
            assert dict(db.execute("SELECT slot, data FROM blocks")) == blocks
            (true_id,) = db.execute("SELECT id FROM blocks WHERE slot = ?", (first,)).fetchone()
            db.execute("UPDATE blocks SET id = x'00', data = x'00' WHERE slot = ?", (first,))
            late = messages.Event(late=messages.Late(slot=first, id=true_id, maybe_had=True))
            take(db, node, late)
            assert dict(db.execute("SELECT slot, data FROM blocks")) == blocks
            db.execute("DELETE FROM missing")
            db.execute("DELETE FROM blocks WHERE slot = ?", (second,))
    with running(keelway, "run", *chain, *settings, "--data-dir", folder / "empty"):
        submit(folder / "empty", third, [])
        with Client(folder / "empty") as client, client.stub() as node:
            take(db, node, lost)
            submit(folder / "empty", third, [f for f in fragments if slot_of(f) == second])

            def has_come() -> bool:
                take(db, node)
                return len(db.execute("SELECT slot FROM blocks").fetchall()) == len(blocks)

            wait_until("History gives the missing block", has_come)
    assert dict(db.execute("SELECT slot, data FROM blocks")) == blocks


class Busy(grpc.RpcError):
    def trailing_metadata(self) -> Any:  # noqa: ANN401
        return [("keelway-error", "busy")]


def check_that_a_call_holds_up_no_event(folder: Path, db: sqlite3.Connection, event: Event) -> None:
    """The event's call hangs until the next batch is read, is then refused, and must come again."""
    is_asked, is_read, is_asked_again = (threading.Event() for _ in range(3))

    def call(_: object) -> Iterator[Any]:
        (is_asked_again if is_asked.is_set() else is_asked).set()
        assert is_read.wait(PATIENCE_SECONDS), "events waited for a call"
        raise Busy

    def subscribe(_: object) -> Iterator[Any]:
        yield messages.EventBatch(events=[event] if event else [], cursor="first")
        assert is_asked.wait(PATIENCE_SECONDS), "no call was made"
        yield messages.EventBatch(cursor="second")
        is_read.set()
        assert is_asked_again.wait(PATIENCE_SECONDS), "a refused call was not made again"

    db.executescript("DELETE FROM missing; DELETE FROM lates; DELETE FROM resume")
    if not event:
        db.execute("INSERT INTO missing VALUES (0, 0)")
    node = MagicMock(History=call, FetchBlock=call, Subscribe=subscribe)
    with patch("keelway.client.KeelwayStub", return_value=node):
        follow(db, Client(folder))
    assert db.execute("SELECT cursor FROM resume").fetchone() == ("second",)


def check_that_many_gaps_take_one_call(db: sqlite3.Connection) -> None:
    slots, node = range(2, 200, 2), MagicMock()
    db.executescript("DELETE FROM missing; DELETE FROM lates")
    for slot in slots:
        apply(db, messages.Event(gap=messages.Gap(first_slot=slot, last_slot=slot)))
    fetch_next(db, node, {})
    (call,) = node.History.call_args_list
    assert [run.first_slot for run in call.args[0].again] == list(slots)
    assert {"cursor": call.args[0].cursor} == saved_cursor(db)
    assert db.execute("SELECT count(*) FROM missing").fetchone() == (len(slots),)


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(
            sqlite3.connect(
                Path(folder) / "blocks.db", timeout=PATIENCE_SECONDS, check_same_thread=False
            )
        ) as db,
    ):
        db.executescript(SCHEMA)
        check(Path(sys.argv[1]).resolve(), Path(folder), db)
        for event in [
            None,
            messages.Event(gap=messages.Gap(first_slot=1, last_slot=1)),
            messages.Event(abandoned=messages.Abandoned(slot=1, reason="expired")),
            messages.Event(late=messages.Late(slot=1, id=b"1")),
        ]:
            check_that_a_call_holds_up_no_event(Path(folder), db, event)
        check_that_many_gaps_take_one_call(db)
    print("the Python example read every block, across kills, wipes, a late block and a gap")


if __name__ == "__main__":
    main()
