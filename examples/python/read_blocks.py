#!/usr/bin/env python3
"""Reads a Keelway node's blocks into a SQLite file.

Kill this program or the node at any moment and start it again: no block is lost, doubled or mixed.
That takes one thing: the cursor is saved in the same transaction as the events that it follows.
For the slots of a `gap`, and for a slot that is abandoned through no fault of its leader, it asks
History, which also has what the node's peers keep. What History can't give is asked for again
later, since a trim or a wipe can take the `late` that would announce it.
"""

import argparse
import hashlib
import sqlite3
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates" / "proto"))
messages, services = grpc.protos_and_services("keelway/v1/keelway.proto")
# These types are made at run time by the line above.
Event = Any
Block = Any
Late = Any
Node = Any
# The first and the last of a run of slots.
Slots = tuple[int, int]

SCHEMA = """
PRAGMA journal_mode = WAL;
CREATE TABLE IF NOT EXISTS ranges (slot INT, start INT, data BLOB, PRIMARY KEY (slot, start));
CREATE TABLE IF NOT EXISTS blocks
    (slot INT PRIMARY KEY, id BLOB, parent_slot INT, parent_id BLOB, data BLOB);
CREATE TABLE IF NOT EXISTS missing (first_slot INT PRIMARY KEY, last_slot INT);
CREATE TABLE IF NOT EXISTS resume (only_row INT PRIMARY KEY, cursor TEXT);
"""
TEMPORARY_REFUSALS = {"catching_up", "busy", "stopping"}
# No `late` comes for a block that the log has trimmed, or that is older than the log.
REASONS_TO_ASK_HISTORY = {"lost", "diverged", "expired"}
RETRY_SECONDS = 0.2
ASK_AGAIN_SECONDS = 20
# A wipe gives a gap for each old skipped slot. A call for each would hold up the real ones.
FEW_GAPS = 4


def apply_batch(db: sqlite3.Connection, node: Node, events: list[Event]) -> list[str | None]:
    """Takes the listed blocks of many gaps in one call, and notes the gaps as missing."""
    gaps = [(it.gap.first_slot, it.gap.last_slot) for it in events if it.HasField("gap")]
    if len(gaps) <= FEW_GAPS:
        return [apply(db, node, event) for event in events]
    lines = [apply(db, node, event) for event in events if not event.HasField("gap")]
    for slots in gaps:
        note_missing(db, *slots)
    return [*lines, fetch_history(db, node, *max(gaps), again=gaps)]


def apply(db: sqlite3.Connection, node: Node, event: Event) -> str | None:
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
            line = f"abandoned {slot}: {reason}"
            if reason in REASONS_TO_ASK_HISTORY:
                return f"{line}\n{fetch_history(db, node, slot, slot)}"
            return line
        case "gap":
            return fetch_history(db, node, event.gap.first_slot, event.gap.last_slot)
        case "late":
            return fetch_late(db, node, event.late)
    return None


def store(db: sqlite3.Connection, block: Block, data: bytes) -> str:
    row = (block.slot, block.id, block.parent_slot, block.parent_id, data)
    db.execute("INSERT OR REPLACE INTO blocks VALUES (?, ?, ?, ?, ?)", row)
    return f"block {block.slot}: {len(data)} bytes, sha256 {hashlib.sha256(data).hexdigest()}"


def has_block(db: sqlite3.Connection, slot: int) -> bool:
    return db.execute("SELECT 1 FROM blocks WHERE slot = ?", (slot,)).fetchone() is not None


def note_missing(db: sqlite3.Connection, first_slot: int, last_slot: int) -> None:
    db.execute(
        "INSERT INTO missing VALUES (?, ?) ON CONFLICT (first_slot)"
        " DO UPDATE SET last_slot = max(last_slot, excluded.last_slot)",
        (first_slot, last_slot),
    )


def has_news(node: Node, first_slot: int, last_slot: int) -> bool | None:
    """Whether History now has anything else to say of these slots than that all are missing.

    `None` means that all were skipped.
    """
    call = node.History(messages.HistoryRequest(first_slot=first_slot, last_slot=last_slot))
    try:
        item = next(call, None)
    except grpc.RpcError:
        return False
    call.cancel()
    if item is None:
        return None
    if not item.HasField("gap"):
        return True
    return (item.gap.first_slot, item.gap.last_slot) != (first_slot, last_slot)


def find_news(node: Node, missing: list[Slots]) -> dict[Slots, bool | None]:
    """Runs on a thread of its own, since each call may wait for a peer that does not answer."""
    return {slots: news for slots in missing if (news := has_news(node, *slots)) is not False}


def ask_again(db: sqlite3.Connection, node: Node, missing: dict[Slots, bool | None]) -> None:
    """Asks History for slots that it named in a gap. Those that it names again stay missing."""
    for (first_slot, last_slot), news in missing.items():
        try:
            with db:
                db.execute(
                    "DELETE FROM missing WHERE first_slot = ? AND last_slot = ?",
                    (first_slot, last_slot),
                )
                lines = fetch_history(db, node, first_slot, last_slot).splitlines() if news else []
        except grpc.RpcError:
            # The slots stay missing. If the node is gone, the subscription says so.
            return
        for line in lines:
            if line.startswith("block"):
                print(line, flush=True)


def fetch_history(
    db: sqlite3.Connection, node: Node, first_slot: int, last_slot: int, again: Iterable[Slots] = ()
) -> str:
    """Stores the blocks of these slots that can be had. Of two versions it keeps the first."""
    lines = [f"history {first_slot} to {last_slot}"]
    block, data = None, bytearray()
    runs = [messages.SlotRun(first_slot=first, last_slot=last) for first, last in sorted(again)]
    request = messages.HistoryRequest(first_slot=first_slot, last_slot=last_slot, again=runs)
    for item in node.History(request):
        match item.WhichOneof("kind"):
            case "gap":
                lines.append(f"gap {item.gap.first_slot} to {item.gap.last_slot}")
                note_missing(db, item.gap.first_slot, item.gap.last_slot)
            case "part":
                if item.part.HasField("block"):
                    block, data = item.part.block, bytearray()
                data += item.part.data
                if block and len(data) == block.bytes and not has_block(db, block.slot):
                    lines.append(store(db, block, bytes(data)))
    return "\n".join(lines)


def fetch_late(db: sqlite3.Connection, node: Node, late: Late) -> str | None:
    """Stores a block that came after its slot's ending.

    It replaces one with another id, since the operator may have corrected the slot's leader.
    """
    if db.execute(
        "SELECT 1 FROM blocks WHERE slot = ? AND id = ?", (late.slot, late.id)
    ).fetchone():
        return None
    try:
        parts = list(node.FetchBlock(messages.FetchBlockRequest(slot=late.slot, id=late.id)))
    except grpc.RpcError as error:
        # Any other error undoes the batch, which then comes again.
        if refusal_of(error) != "not_found":
            raise
        note_missing(db, late.slot, late.slot)
        return f"late {late.slot}: the node has trimmed it, and no peer has it"
    return store(db, parts[0].block, b"".join(part.data for part in parts))


def refusal_of(error: grpc.RpcError) -> str | None:
    trailers: Any = error.trailing_metadata() or ()
    refusal: str | None = dict(trailers).get("keelway-error")
    return refusal


def take_ranges(db: sqlite3.Connection, slot: int) -> bytes:
    rows = db.execute("SELECT data FROM ranges WHERE slot = ? ORDER BY start", (slot,)).fetchall()
    db.execute("DELETE FROM ranges WHERE slot = ?", (slot,))
    return b"".join(data for (data,) in rows)


def connect(data_dir: Path) -> grpc.Channel:
    # By default grpcio sends the socket's path as the authority, which is not a valid host name.
    options = [("grpc.default_authority", "localhost")]
    return grpc.insecure_channel(f"unix:{data_dir}/api.sock", options=options)


def follow(db: sqlite3.Connection, data_dir: Path) -> None:
    """Reads from the saved cursor until the connection ends."""
    saved = db.execute("SELECT cursor FROM resume").fetchone()
    start = {"cursor": saved[0]} if saved else {}
    request = messages.SubscribeRequest(gap_if_too_old=True, heartbeats=True, **start)
    with ThreadPoolExecutor(1) as thread, connect(data_dir) as channel:
        node = services.KeelwayStub(channel)
        search, ask_again_at = None, time.monotonic()
        for batch in node.Subscribe(request):
            with db:
                lines = apply_batch(db, node, batch.events)
                db.execute("INSERT OR REPLACE INTO resume VALUES (0, ?)", (batch.cursor,))
            for line in filter(None, lines):
                print(line, flush=True)
            if search is None and time.monotonic() >= ask_again_at:
                missing = db.execute("SELECT * FROM missing").fetchall()
                search = thread.submit(find_news, node, missing)
            if search is not None and search.done():
                ask_again(db, node, search.result())
                search, ask_again_at = None, time.monotonic() + ASK_AGAIN_SECONDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_dir", type=Path, help="the node's data folder")
    parser.add_argument(
        "database", type=Path, help="the SQLite file to keep blocks and the cursor in"
    )
    args = parser.parse_args()
    db = sqlite3.connect(args.database)
    db.executescript(SCHEMA)
    reported = None
    while True:
        try:
            follow(db, args.data_dir)
        except grpc.RpcError as error:
            refusal = refusal_of(error)
            if refusal is not None and refusal not in TEMPORARY_REFUSALS:
                sys.exit(f"{refusal}: {error.details()}")
            if error.details() != reported:
                reported = error.details()
                print(f"waiting: {reported}", file=sys.stderr)
        time.sleep(RETRY_SECONDS)


if __name__ == "__main__":
    main()
