#!/usr/bin/env python3
"""Reads a Keelway node's blocks into a SQLite file.

Kill this program or the node at any moment and start it again: no block is lost, doubled or mixed.
That takes one thing: the cursor is saved in the same transaction as the events that it follows.
For the slots of a `gap`, and for a slot that is abandoned through no fault of its leader, it asks
History, which also has what the node's peers keep. What History can't give is asked for again
later, since a trim or a wipe can take the `late` that would announce it.

History and FetchBlock may wait for peers, and the log trims meanwhile. So the events only note what
is missing, and a second thread fetches it.
"""

import argparse
import hashlib
import sqlite3
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import checkout  # noqa: F401
import grpc

from keelway import Client, KeelwayError, messages

# These types are made at run time.
Event = Any
Block = Any
Node = Any
# The first and the last of a run of slots.
Slots = tuple[int, int]

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS ranges (slot INT, start INT, data BLOB, PRIMARY KEY (slot, start));
CREATE TABLE IF NOT EXISTS blocks
    (slot INT PRIMARY KEY, id BLOB, parent_slot INT, parent_id BLOB, data BLOB);
CREATE TABLE IF NOT EXISTS missing (first_slot INT PRIMARY KEY, last_slot INT);
CREATE TABLE IF NOT EXISTS lates (slot INT, id BLOB, PRIMARY KEY (slot, id));
CREATE TABLE IF NOT EXISTS resume (only_row INT PRIMARY KEY, cursor TEXT);
"""
# No `late` comes for a block that the log has trimmed, or that is older than the log.
REASONS_TO_ASK_HISTORY = {"lost", "diverged", "expired"}
RETRY_SECONDS = 0.2
RETRY_CALL_SECONDS = 2
ASK_AGAIN_SECONDS = 20
# A wipe gives a gap for each old skipped slot. A call for each would hold up the real ones.
FEW_GAPS = 4
MOST_RUNS_AGAIN = 1024
# Both threads use one connection.
DB_LOCK = threading.Lock()


@contextmanager
def transaction(db: sqlite3.Connection) -> Iterator[list[str | None]]:
    """Gives a list for lines, and prints them once the transaction is saved."""
    lines: list[str | None] = []
    with DB_LOCK:
        with db:
            yield lines
        for line in filter(None, lines):
            print(line, flush=True)


def apply(db: sqlite3.Connection, event: Event) -> str | None:
    """Stores one event, and returns a line about it if it ends a slot."""
    match event.WhichOneof("kind"):
        case "range":
            db.execute(
                "INSERT INTO ranges VALUES (?, ?, ?)",
                (event.range.slot, event.range.start, event.range.data),
            )
        case "block":
            data = take_ranges(db, event.block.slot)
            # History may have given it first, while it was asked for the slots around it.
            return None if has_block(db, event.block.slot) else store(db, event.block, data)
        case "abandoned":
            slot, reason = event.abandoned.slot, event.abandoned.reason
            take_ranges(db, slot)
            if reason in REASONS_TO_ASK_HISTORY:
                note_missing(db, slot, slot)
            return f"abandoned {slot}: {reason}"
        case "gap":
            note_missing(db, event.gap.first_slot, event.gap.last_slot)
            return f"gap {event.gap.first_slot} to {event.gap.last_slot}"
        case "late":
            late = (event.late.slot, event.late.id)
            if not db.execute("SELECT 1 FROM blocks WHERE slot = ? AND id = ?", late).fetchone():
                db.execute("INSERT OR IGNORE INTO lates VALUES (?, ?)", late)
    return None


def store(db: sqlite3.Connection, block: Block, data: bytes) -> str:
    row = (block.slot, block.id, block.parent_slot, block.parent_id, data)
    db.execute("INSERT OR REPLACE INTO blocks VALUES (?, ?, ?, ?, ?)", row)
    return f"block {block.slot}: {len(data)} bytes, sha256 {hashlib.sha256(data).hexdigest()}"


def has_block(db: sqlite3.Connection, slot: int) -> bool:
    return db.execute("SELECT 1 FROM blocks WHERE slot = ?", (slot,)).fetchone() is not None


def saved_cursor(db: sqlite3.Connection) -> dict[str, str]:
    saved = db.execute("SELECT cursor FROM resume").fetchone()
    return {"cursor": saved[0]} if saved else {}


def note_missing(db: sqlite3.Connection, first_slot: int, last_slot: int) -> None:
    db.execute(
        "INSERT INTO missing VALUES (?, ?) ON CONFLICT (first_slot)"
        " DO UPDATE SET last_slot = max(last_slot, excluded.last_slot)",
        (first_slot, last_slot),
    )


def fetch_history(
    db: sqlite3.Connection, node: Node, slots: Slots, again: Iterable[Slots] = ()
) -> list[Slots]:
    """Stores the first version of each block that can be had, and returns History's gaps."""
    block, data, gaps = None, bytearray(), []
    runs = [messages.SlotRun(first_slot=first, last_slot=last) for first, last in again]
    # With the cursor, a node on a restarted chain refuses, and gives no blocks of that chain.
    with transaction(db):
        start = saved_cursor(db)
    request = messages.HistoryRequest(
        first_slot=slots[0], last_slot=slots[1], again=runs, skip_last_round=True, **start
    )
    for item in node.History(request):
        match item.WhichOneof("kind"):
            case "gap":
                gaps.append((item.gap.first_slot, item.gap.last_slot))
            case "part":
                if item.part.HasField("block"):
                    block, data = item.part.block, bytearray()
                data += item.part.data
                if block and len(data) == block.bytes:
                    with transaction(db) as lines:
                        if not has_block(db, block.slot):
                            lines.append(store(db, block, bytes(data)))
    return gaps


def fetch_run(db: sqlite3.Connection, node: Node, slots: Slots) -> list[Slots]:
    """Asks History for a run of missing slots. Those that it names in a gap stay missing."""
    gaps = fetch_history(db, node, slots)
    with transaction(db):
        db.execute("DELETE FROM missing WHERE first_slot = ? AND last_slot = ?", slots)
        for gap in gaps:
            note_missing(db, *gap)
    return gaps


def fetch_late(db: sqlite3.Connection, node: Node, slot: int, block_id: bytes) -> None:
    """Stores a block that came after its slot's ending.

    It replaces one with another id, since the operator may have corrected the slot's leader.
    """
    try:
        parts = list(node.FetchBlock(messages.FetchBlockRequest(slot=slot, id=block_id)))
    except grpc.RpcError as error:
        if refusal_of(error) != "not_found":
            raise
        parts = []
    late = (slot, block_id)
    with transaction(db) as lines:
        db.execute("DELETE FROM lates WHERE slot = ? AND id = ?", late)
        if not parts:
            note_missing(db, slot, slot)
            lines.append(f"late {slot}: the node has trimmed it, and no peer has it")
        elif not db.execute("SELECT 1 FROM blocks WHERE slot = ? AND id = ?", late).fetchone():
            lines.append(store(db, parts[0].block, b"".join(part.data for part in parts)))


def fetch_next(db: sqlite3.Connection, node: Node, due: dict[Any, float]) -> bool:
    """Makes one call, if one is due. `due` says when to ask again for a row. New rows go first."""
    with transaction(db):
        lates = db.execute("SELECT * FROM lates").fetchall()
        missing = db.execute("SELECT * FROM missing ORDER BY first_slot").fetchall()
    for row in due.keys() - {*lates, *missing}:
        del due[row]
    row = min(lates + missing, key=lambda row: due.get(row, 0), default=None)
    if row is None or due.get(row, 0) > time.monotonic():
        return False
    new = [slots for slots in missing if slots not in due][:MOST_RUNS_AGAIN]
    try:
        if row in lates:
            fetch_late(db, node, *row)
        elif len(new) > FEW_GAPS:
            # This takes the listed blocks of all. Each run still gets a call of its own.
            fetch_history(db, node, max(new), again=new)
            due.update(dict.fromkeys(new, time.monotonic()))
        else:
            gaps = fetch_run(db, node, row)
            due.update(dict.fromkeys(gaps, time.monotonic() + ASK_AGAIN_SECONDS))
    except grpc.RpcError:
        # The row stays. If the node is gone, the subscription says so.
        due[row] = time.monotonic() + RETRY_CALL_SECONDS
        return False
    return True


def fetch_until(stop: threading.Event, db: sqlite3.Connection, node: Node) -> None:
    due: dict[Any, float] = {}
    while not stop.is_set():
        if not fetch_next(db, node, due):
            stop.wait(RETRY_SECONDS)


def refusal_of(error: grpc.RpcError) -> str | None:
    trailers: Any = error.trailing_metadata() or ()
    refusal: str | None = dict(trailers).get("keelway-error")
    return refusal


def take_ranges(db: sqlite3.Connection, slot: int) -> bytes:
    rows = db.execute("SELECT data FROM ranges WHERE slot = ? ORDER BY start", (slot,)).fetchall()
    db.execute("DELETE FROM ranges WHERE slot = ?", (slot,))
    return b"".join(data for (data,) in rows)


def follow(db: sqlite3.Connection, client: Client) -> None:
    """Reads from the saved cursor until the connection ends."""
    request = messages.SubscribeRequest(
        gap_if_too_old=True, fills_gaps=True, heartbeats=True, **saved_cursor(db)
    )
    with ThreadPoolExecutor(1) as thread, client.stub() as node:
        stop = threading.Event()
        fetching = thread.submit(fetch_until, stop, db, node)
        try:
            for batch in node.Subscribe(request):
                with transaction(db) as lines:
                    lines += [apply(db, event) for event in batch.events]
                    db.execute("INSERT OR REPLACE INTO resume VALUES (0, ?)", (batch.cursor,))
                if fetching.done():
                    fetching.result()
        finally:
            stop.set()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, nargs="?", help="the node's data folder")
    parser.add_argument(
        "database", type=Path, help="the SQLite file to keep blocks and the cursor in"
    )
    parser.add_argument("--api", metavar="URL", help="in place of a folder: https://HOST:PORT")
    parser.add_argument("--token-file", type=Path, help="with --api: the file with your token")
    parser.add_argument("--ca-file", type=Path, help="with --api: the certificates to trust")
    args = parser.parse_args()
    if bool(args.data_dir) == (urlsplit(args.api or "").scheme in ("http", "https")):
        parser.error("give either a data folder or --api https://HOST:PORT")
    client = Client(args.data_dir or args.api, token_file=args.token_file, ca_file=args.ca_file)
    db = sqlite3.connect(args.database, check_same_thread=False)
    db.executescript(SCHEMA)
    reported = None
    while True:
        try:
            follow(db, client)
        except KeelwayError as error:
            if not error.is_temporary:
                sys.exit(str(error))
            if error.message != reported:
                reported = error.message
                print(f"waiting: {reported}", file=sys.stderr)
        time.sleep(RETRY_SECONDS)


if __name__ == "__main__":
    main()
