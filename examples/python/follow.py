#!/usr/bin/env python3
"""Gets every block from a slot on: `follow.py FROM_SLOT DATA_DIR [DATA_DIR...]`.

It tells the node what it has, so it goes on after a crash or a wipe, and on any of the nodes.
It takes ranges early, before they are durable, so it acts on nothing until a `block` comes.
"""

import hashlib
import itertools
import sys
import time
from pathlib import Path
from typing import Any

import grpc

sys.path.append(str(Path(__file__).resolve().parents[2] / "crates" / "proto"))
messages, services = grpc.protos_and_services("keelway/v1/keelway.proto")
# By default grpcio sends the socket's path as the authority, which is not a valid host name.
OPTIONS = [("grpc.default_authority", "localhost")]
# A validator forgets what its root has passed. This has no root, so it keeps its newest blocks.
KEPT_BLOCKS = 10_000

root = int(sys.argv[1])
blocks: list[Any] = []
ranges: dict[int, list[Any]] = {}
for data_dir in itertools.cycle(sys.argv[2:]):
    begun = [dict(slot=s, next_index=r[-1].end, last_root=r[-1].root) for s, r in ranges.items()]
    request = messages.FollowRequest(from_slot=root, blocks=blocks, begun=begun, early=True)
    try:
        with grpc.insecure_channel(f"unix:{data_dir}/api.sock", OPTIONS) as channel:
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
        time.sleep(0.1)
