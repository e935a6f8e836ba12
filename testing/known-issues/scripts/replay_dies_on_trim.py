"""`replay` gets a slot's missing set just as its log trims the set that was waiting for it.

Exit 1 if the replay fails, or a block that came in order has no file. In the control the log does
not wrap.
"""

import json
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from rigs.basics import CHAIN, CONTROL
from rigs.blocks import Block, Key


def pcap(packets):
    parts = [struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)]
    for number, packet in enumerate(packets):
        ip = struct.pack(">BBHHHBBHII", 0x45, 0, 28 + len(packet), 0, 0, 64, 17, 0, 1, 2)
        frame = ip + struct.pack(">HHHH", 1, 8002, 8 + len(packet), 0) + packet
        seconds, microseconds = divmod(100 * number, 1_000_000)
        parts += [struct.pack("<IIII", 1_800_000_000 + seconds, microseconds, *[len(frame)] * 2)]
        parts += [frame]
    return b"".join(parts)


def case(folder):
    leader, blocks = Key("leader"), {}
    entries = [{"slot": slot, "leader": leader.text} for slot in range(2000)]
    (folder / "schedule.json").write_text(json.dumps({"leaderScheduleEntries": entries}))
    for slot in range(100, 500):
        blocks[slot] = Block(leader, slot, blocks.get(slot - 1), sets=2, k=2 if slot < 200 else 8)
    # Slots 100 to 199 get their second set at the start, and their first much later, one by one.
    sets = [blocks[slot].sets[1] for slot in range(100, 200)]
    for slot in range(200, 500):
        sets += blocks[slot].sets + blocks[slot // 2].sets[: int(slot < 400 and slot % 2)]
    halves = [it for one in sets for it in one.fragments[: len(one.fragments) // 2]]
    (folder / "capture.pcap").write_bytes(pcap(halves))
    limit = "128MiB" if CONTROL else "4MiB"
    flags = f"--chain-version {CHAIN} --data-dir data --out out --log-limit {limit}"
    command = f"replay capture.pcap --schedule schedule.json {flags}".split()
    binary = Path(sys.argv[1]).resolve()
    run = subprocess.run([binary, *command], cwd=folder, capture_output=True, check=False)
    lacking = sum(not (folder / f"out/{slot}.block").exists() for slot in range(200, 500))
    print(f"exit {run.returncode}, {lacking} blocks without a file", run.stderr[-100:])
    return bool(run.returncode or lacking)


with tempfile.TemporaryDirectory() as name:
    sys.exit(case(Path(name)))
