"""Runs one job on the Python client. rig.py describes the jobs and their output."""

import json
import math
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

from keelway import Blocks, Client, Follower, KeelwayError, Keypair, Leader

job = json.loads(sys.argv[1])
os.chdir(job.get("cwd", "."))


def say(kind: str, **fields: object) -> None:
    print(json.dumps({"kind": kind, **fields}), flush=True)


def events(client: Client) -> None:
    for event in Follower(client, job.get("from"), early=job.get("early", False)):
        if event.HasField("range"):
            part = event.range
            say("range", slot=part.slot, start=part.start, data=part.data.hex())
        elif event.HasField("block"):
            say("block", slot=event.block.slot, id=event.block.id.hex())
        elif event.HasField("abandoned"):
            say("abandoned", slot=event.abandoned.slot)


def blocks(client: Client) -> None:
    chain = Blocks(client, job.get("from"), memory_limit=job.get("memory_limit", 1 << 30))
    for block in chain:
        data = "" if job.get("quiet") else block.data.hex()
        say("block", slot=block.slot, id=block.id.hex(), data=data, batch_ends=block.batch_ends)
        if "keep" in job:
            chain.forget_below(max(block.slot - job["keep"], 0))


def root(client: Client) -> None:
    client.set_root(job["slot"])
    say("root")


def turns(client: Client) -> None:
    leader = Leader.open(client, job["key"])
    say("may_lead", now=leader.may_lead().now)
    while True:
        slot, newest = leader.next_turn()
        say("turn", slot=slot, newest=newest and newest.id.hex())
        if "file" in job:
            say("produced", id=leader.produce(slot, newest, Path(job["file"]).read_bytes()).hex())


class HungSigner:
    def __init__(self) -> None:
        self.public_key = Keypair.read(job["key"]).public_key

    def sign(self, root: bytes) -> bytes:
        say("signing")
        threading.Event().wait()
        return b""


def produce(client: Client) -> None:
    leader = Leader.open(client, job["key"])
    os.chdir(job.get("then_cwd", "."))
    parent: Any = job.get("parent") and (job["parent"][0], bytes.fromhex(job["parent"][1]))
    whole = Path(job["file"]).read_bytes() if "file" in job else None
    limit = {"seconds": math.inf} if job.get("waits_for_ever") else {}
    if job.get("signer_hangs"):
        leader, limit = Leader(client, HungSigner(), "notes"), {"seconds": 10}
    for slot in job["slots"]:
        began = time.monotonic()
        block = map(bytes.fromhex, sys.stdin) if whole is None else whole
        parent = slot, leader.produce(slot, parent, block, **limit)
        say("produced", id=parent[1].hex(), ms=1000 * (time.monotonic() - began))


try:
    {it.__name__: it for it in (events, blocks, root, turns, produce)}[job["do"]](
        Client(
            *job["nodes"],
            token_file=job.get("token_file"),
            ca_file=job.get("ca_file"),
            on_wait=lambda error: say("wait", why=str(error)),
        )
    )
except KeelwayError as error:
    say("error", reason=error.reason, why=str(error))
