#!/usr/bin/env python3
"""Gets every block from a slot on: `follow.py FROM_SLOT [DATA_DIR...] [--api URL]...`.

It goes on after a crash or a wipe of its node, and on any of the nodes.
It takes ranges early, before they are durable, so it acts on nothing until a `block` comes.
"""

import argparse
import hashlib
import sys
from pathlib import Path

import checkout  # noqa: F401

from keelway import Client, Follower, KeelwayError

# A validator forgets what its root has passed. This has no root, so it keeps its newest entries.
# A node allows 32,768. It counts begun versions and conflicts too, of which a liar can make many.
MOST_ENTRIES = 30_000
# It forgets only a few at a time, since a block may come a minute late.
FORGOTTEN_ENTRIES = 2_000


def follow(follower: Follower) -> None:
    # No bytes are kept, since a lying leader may leave every block unfinished.
    hashes: dict[int, hashlib._Hash] = {}
    for event in follower:
        if event.HasField("range"):
            # A validator would replay the range here.
            hashes.setdefault(event.range.slot, hashlib.sha256()).update(event.range.data)
        elif event.HasField("abandoned"):
            hashes.pop(event.abandoned.slot, None)
        elif event.HasField("block"):
            print(event.block.slot, hashes.pop(event.block.slot).hexdigest(), flush=True)
        if len(follower.inventory) >= MOST_ENTRIES:
            root = follower.inventory.slot_above(FORGOTTEN_ENTRIES)
            print(f"letting go of the slots below {root}", file=sys.stderr)
            follower.forget_below(root)
            hashes = {slot: it for slot, it in hashes.items() if slot >= root}


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("from_slot", type=int)
parser.add_argument("data_dirs", type=Path, nargs="*")
parser.add_argument("--api", action="append", default=[], metavar="URL", help="https://HOST:PORT")
parser.add_argument("--token-file", type=Path, help="with --api: the file with your token")
parser.add_argument("--ca-file", type=Path, help="with --api: the certificates to trust")
args = parser.parse_intermixed_args()
nodes = args.data_dirs + args.api
if not nodes or not all(url.startswith(("http://", "https://")) for url in args.api):
    parser.error("give a data folder or --api https://HOST:PORT")
try:
    with Client(*nodes, token_file=args.token_file, ca_file=args.ca_file) as client:
        follow(Follower(client, args.from_slot, early=True))
except (KeelwayError, OSError, ValueError) as error:
    sys.exit(str(error))
