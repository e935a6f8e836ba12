"""A replay on a full log does not print the events of its own start, so slots whose ranges an
earlier replay printed never end.

Input: 60 small captures, replayed one after another on one folder with `--log-limit 1MiB`. Each
has the first set of a new slot.

Right: the runs print the events that they log, numbered without gaps. Trimming an open slot
gives `abandoned`. control=1: `--log-limit 64MiB`, so nothing is trimmed.
"""

import json
import random
import struct
import subprocess

from rigs.basics import CHAIN, opt, spans
from rigs.blocks import Key, any_set
from rigs.cluster import main


def capture(path, packets):
    with path.open("wb") as file:
        file.write(struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for n, packet in enumerate(packets):
            ip = (
                struct.pack(">BBHHHBBH", 0x45, 0, 28 + len(packet), 0, 0x4000, 64, 17, 0)
                + bytes([127, 0, 0, 1]) * 2
            )
            frame = (
                bytes(12)
                + b"\x08\x00"
                + ip
                + struct.pack(">HHHH", 9000, 8002, 8 + len(packet), 0)
                + packet
            )
            file.write(struct.pack("<IIII", 1_800_000_000, 5 * n, len(frame), len(frame)) + frame)


async def case(net):
    key, folder, printed, rng = Key("leader"), net.folder, [], random.Random(1)
    net.schedule(lambda slot: key)
    for slot in range(100, 160):
        capture(folder / "in.pcap", any_set(key, slot, rng.randint(8, 40), 32, rng=rng).data)
        words = [
            "replay",
            folder / "in.pcap",
            "--schedule",
            folder / "schedule.json",
            "--chain-version",
            CHAIN,
            "--data-dir",
            folder / "data",
            "--out",
            folder / "out",
            "--json",
            "--log-limit",
            "64MiB" if opt("control", 0) else "1MiB",
        ]
        printed += [
            json.loads(line)
            for line in subprocess.run(
                [net.binary, *map(str, words)], capture_output=True, check=True
            ).stdout.splitlines()[:-1]
        ]

    def slots(kind):
        return {e["slot"] for e in printed if e["event"] == kind}

    assert len(slots("range")) == 60
    skipped = set(range(1, printed[-1]["seq"])) - {e["seq"] for e in printed}
    unended = {
        slot
        for slot in slots("range") - slots("abandoned")
        if slot < max(slots("abandoned"), default=0)
    }
    net.say(
        f"events that no run printed: {spans(skipped)}; trimmed slots with a range and no "
        f"ending: {spans(unended)}"
    )
    return skipped


main(case)
