#!/usr/bin/env python3
"""Gets every block from a slot on: `follow.py FROM_SLOT [DATA_DIR...] [--api URL]...`.

It tells the node what it has, so it goes on after a crash or a wipe, and on any of the nodes.
It takes ranges early, before they are durable, so it acts on nothing until a `block` comes.
"""

import argparse
import hashlib
import itertools
import math
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import grpc
from read_blocks import Remote, connect, messages, refusal_of, services

# A validator forgets what its root has passed. This has no root, so it keeps its newest entries.
# A node allows 32,768. It counts begun versions and conflicts too, of which a liar can make many.
KEPT_ENTRIES = 10_000
# Seconds. The least is five heartbeats.
LEAST_PATIENCE, MOST_PATIENCE = 2.0, 64.0
# Seconds without an event before the nodes are asked for their status, and for each to answer.
QUIET_TIME, STATUS_TIME = 2.0, 1.0
# No retry cures these, or a refused token. It ends once every node in a row has answered so.
FINAL_CODES = grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.UNIMPLEMENTED
# A streaming call. grpcio gives its class no public name.
Call = Any


def is_ready(node: Path | Remote) -> bool | None:
    """None if it does not answer, which over a slow link says nothing."""
    try:
        with connect(node) as channel:
            ask = services.KeelwayStub(channel).Status
            return bool(ask(messages.StatusRequest(), timeout=STATUS_TIME).ready)
    except grpc.RpcError:
        return None


class Version:
    """A begun block. It keeps no bytes, since a lying leader may leave every block unfinished."""

    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        self.end, self.root = 0, b""

    def add(self, data: bytes, end: int, root: bytes) -> None:
        """A validator would replay the range here."""
        self.hash.update(data)
        self.end, self.root = end, root


class Watchdog:
    """Cancels a call whose node sends no heartbeat, or is not ready while another is.

    grpcio shows only whole batches, so a slow link looks like silence at first. The patience
    therefore doubles with each silence, and then follows the time that batches take.
    """

    def __init__(self, nodes: list[Path | Remote]) -> None:
        self.nodes = nodes
        self.patience = LEAST_PATIENCE
        self.deadline = self.quiet_at = math.inf
        self.why = ""

    def batches(self, node: Path | Remote, call: Call) -> Iterator[Any]:
        self.deadline = time.monotonic() + self.patience
        self.quiet_at = time.monotonic() + QUIET_TIME
        threading.Thread(target=self.watch, args=[call], daemon=True).start()
        threading.Thread(target=self.compare, args=[node, call], daemon=True).start()
        waited, since = 0.0, time.monotonic()
        for batch in call:
            # The time that this program takes over a batch is not the node's fault.
            self.deadline = math.inf
            waited += time.monotonic() - since
            if batch.events:
                self.quiet_at = time.monotonic() + QUIET_TIME
            if not batch.log_stalled:
                # Other batches come at once over any link, and may come again with each call.
                if any(event.HasField("range") for event in batch.events):
                    needed = max(2 * waited, self.patience / 2, LEAST_PATIENCE)
                    self.patience = min(needed, MOST_PATIENCE)
                waited = 0
            yield batch
            since = time.monotonic()
            self.deadline = since + self.patience - waited

    def watch(self, call: Call) -> None:
        while call.is_active():
            if time.monotonic() > self.deadline:
                self.patience = min(2 * self.patience, MOST_PATIENCE)
                self.why = "the node sends no heartbeat"
                call.cancel()
            time.sleep(0.1)

    def compare(self, node: Path | Remote, call: Call) -> None:
        """A node that is cut off from its cluster still sends heartbeats."""
        others = [other for other in self.nodes if other != node]
        while others and call.is_active():
            is_quiet = time.monotonic() > self.quiet_at
            if is_quiet and is_ready(node) is False and any(map(is_ready, others)):
                self.why = "the node is not ready"
                call.cancel()
            time.sleep(QUIET_TIME)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("from_slot", type=int)
parser.add_argument("data_dirs", type=Path, nargs="*")
parser.add_argument("--api", action="append", default=[], metavar="URL", help="https://HOST:PORT")
parser.add_argument("--token-file", type=Path, help="with --api: the file with your token")
parser.add_argument("--ca-file", type=Path, help="with --api: the certificates to trust")
args = parser.parse_intermixed_args()
nodes = args.data_dirs + [Remote(url, args.token_file, args.ca_file) for url in args.api]
if not nodes or not all(url.startswith(("http://", "https://")) for url in args.api):
    parser.error("give a data folder or --api https://HOST:PORT")

root = args.from_slot
blocks: list[Any] = []
versions: dict[int, Version] = {}
conflicts: list[Any] = []
reported: dict[str, str | None] = {}
watchdog = Watchdog(nodes)
refusals = 0
for node in itertools.cycle(nodes):
    refusals_before, refusals = refusals, 0
    begun = [dict(slot=s, next_index=v.end, last_root=v.root) for s, v in versions.items()]
    request = messages.FollowRequest(
        from_slot=root, blocks=blocks, begun=begun, conflicts=conflicts, early=True
    )
    try:
        with connect(node) as channel:
            batches = watchdog.batches(node, services.KeelwayStub(channel).Follow(request))
            for event in (event for batch in batches for event in batch.events):
                if event.HasField("range"):
                    part = event.range
                    versions.setdefault(part.slot, Version()).add(part.data, part.end, part.root)
                elif event.HasField("abandoned"):
                    versions.pop(event.abandoned.slot, None)
                elif event.HasField("conflict"):
                    slot, kind = event.conflict.slot, event.conflict.kind
                    conflicts.append(messages.Conflict(slot=slot, kind=kind))
                elif event.HasField("block"):
                    slot = event.block.slot
                    print(slot, versions.pop(slot).hash.hexdigest(), flush=True)
                    # A copy, since the event would keep its whole batch in memory.
                    blocks.append(messages.Block.FromString(event.block.SerializeToString()))
                if len(blocks) + len(versions) + len(conflicts) >= 2 * KEPT_ENTRIES:
                    slots = [*versions, *(entry.slot for entry in blocks + conflicts)]
                    root = sorted(slots)[-KEPT_ENTRIES]
                    blocks = [block for block in blocks if block.slot >= root]
                    versions = {slot: v for slot, v in versions.items() if slot >= root}
                    conflicts = [conflict for conflict in conflicts if conflict.slot >= root]
                    break
    except grpc.RpcError as error:
        is_final = error.code() in FINAL_CODES or refusal_of(error) in ("bad_token", "forbidden")
        refusals = refusals_before + 1 if is_final else 0
        why = error.details()
        if is_final:
            why = f"{refusal_of(error) or error.code().name}: {why}"
        if refusals == len(nodes):
            sys.exit(why)
        has_left = error.code() == grpc.StatusCode.CANCELLED
        why = watchdog.why if has_left else why
        if (has_left or is_final or isinstance(node, Remote)) and reported.get(str(node)) != why:
            reported[str(node)] = why
            print(f"waiting: {why}", file=sys.stderr)
        time.sleep(0.1)
