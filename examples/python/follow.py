#!/usr/bin/env python3
"""Gets every block from a slot on: `follow.py FROM_SLOT [DATA_DIR...] [--api URL]...`.

It tells the node what it has, so it goes on after a crash or a wipe, and on any of the nodes.
It takes ranges early, before they are durable, so it acts on nothing until a `block` comes.
"""

import argparse
import hashlib
import itertools
import sys
import time
from pathlib import Path
from typing import Any

import grpc
from read_blocks import Remote, connect, messages, refusal_of, services

# A validator forgets what its root has passed. This has no root, so it keeps its newest blocks.
KEPT_BLOCKS = 10_000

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
ranges: dict[int, list[Any]] = {}
reported: dict[str, str | None] = {}
for node in itertools.cycle(nodes):
    begun = [dict(slot=s, next_index=r[-1].end, last_root=r[-1].root) for s, r in ranges.items()]
    request = messages.FollowRequest(from_slot=root, blocks=blocks, begun=begun, early=True)
    try:
        with connect(node) as channel:
            batches = services.KeelwayStub(channel).Follow(request)
            for event in (event for batch in batches for event in batch.events):
                if event.HasField("range"):
                    ranges.setdefault(event.range.slot, []).append(event.range)
                elif event.HasField("abandoned"):
                    del ranges[event.abandoned.slot]
                elif event.HasField("block"):
                    data = b"".join(r.data for r in ranges.pop(event.block.slot))
                    print(event.block.slot, hashlib.sha256(data).hexdigest(), flush=True)
                    # A copy, since the event would keep its whole batch in memory.
                    blocks.append(messages.Block.FromString(event.block.SerializeToString()))
                    if len(blocks) >= 2 * KEPT_BLOCKS:
                        root = sorted(block.slot for block in blocks)[-KEPT_BLOCKS]
                        blocks = [block for block in blocks if block.slot >= root]
                        ranges = {slot: r for slot, r in ranges.items() if slot >= root}
                        break
    except grpc.RpcError as error:
        if error.code() in (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.UNIMPLEMENTED):
            raise
        if refusal_of(error) in ("bad_token", "forbidden"):
            sys.exit(f"{refusal_of(error)}: {error.details()}")
        if isinstance(node, Remote) and reported.get(node.url) != error.details():
            reported[node.url] = error.details()
            print(f"waiting: {error.details()}", file=sys.stderr)
        time.sleep(0.1)
