"""A toy validator that builds on the longest chain: `validator.py DATA_DIR KEY_FILE ROOT_FILE`."""

import hashlib
import json
import os
import sys
import threading
from collections import namedtuple
from contextlib import suppress
from pathlib import Path

from keelway import Blocks, Client, KeelwayError, Leader

FINAL_DEPTH = 32  # The toy has no votes, so a block is final once this many are built on it.
Bank = namedtuple("Bank", "slot id parent height state")  # The state after a block.
client, root_file = Client(sys.argv[1]), Path(sys.argv[3])
leader = Leader.open(client, sys.argv[2])
genesis = Bank(slot=-1, id="00" * 32, parent="", height=0, state="")
head = root = Bank(*json.loads(root_file.read_text())) if root_file.exists() else genesis
banks = {root.id: root}


def lead() -> None:
    while True:
        slot, newest = leader.next_turn()
        if head.slot >= slot or (newest and head is genesis):
            continue  # It has not replayed a block to build on.
        parent = None if head is genesis else (head.slot, bytes.fromhex(head.id))
        try:
            leader.produce(slot, parent, f"the transactions of slot {slot}".encode())
        except (KeelwayError, OSError) as error:
            print(f"slot {slot} is lost: {error}", file=sys.stderr)


threading.Thread(target=lead, daemon=True).start()
blocks = Blocks(client, root.slot + 1)
for block in blocks:
    if not (before := banks.get(block.parent_id.hex())):
        continue  # It is on a fork that the root has left.
    state = hashlib.sha256(before.state.encode() + block.data).hexdigest()
    bank = Bank(block.slot, block.id.hex(), before.id, before.height + 1, state)
    banks[bank.id] = bank
    print(f"slot {bank.slot} height {bank.height} state {bank.state}", flush=True)
    if (bank.height, bank.slot) > (head.height, head.slot):
        head = root = bank
        while head.height - root.height < FINAL_DEPTH and root.parent in banks:
            root = banks[root.parent]
    if root.height > 0:
        with open(f"{root_file}.new", "wb", buffering=0) as file:
            file.write(json.dumps(root).encode())
            os.fsync(file)
        os.replace(file.name, root_file)
        banks = {id: bank for id, bank in banks.items() if bank.slot >= root.slot}
        blocks.forget_below(root.slot + 1)
        with suppress(KeelwayError):  # If the node is away, the next block tells it.
            client.set_root(root.slot)
