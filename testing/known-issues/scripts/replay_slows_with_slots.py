"""Replays 8,000 and 48,000 slots of one 1:1 set each. The CPU time for each slot must not grow
threefold with the capture's length. Control: the same 48,000 slots in six captures of 8,000,
each on its own folder.
"""

import json
import os
import shutil
import struct
import subprocess

from rigs.basics import CHAIN, opt
from rigs.blocks import Block, Key
from rigs.cluster import main
from rigs.commands import cli


async def case(net):
    key, head, records = Key("leader"), None, []
    disk = net.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", disk], check=True)
    (net.folder / "schedule.json").write_text(
        json.dumps(
            {
                "epoch": 0,
                "leaderScheduleEntries": [{"slot": s, "leader": key.text} for s in range(48001)],
            }
        )
    )
    for slot in range(1, 48001):
        head = Block(key, slot, head, sets=1, k=1)
        head.parent = None
        frames = [
            bytes(12)
            + struct.pack(
                ">HBBHIBBH8xHHHH", 0x800, 0x45, 0, 28 + len(f), 0, 64, 17, 0, 1, 8002, 8 + len(f), 0
            )
            + f
            for f in head.sets[0].fragments
        ]
        records.append(
            b"".join(
                struct.pack("<IIII", slot // 20, slot % 20 * 50000, len(f), len(f)) + f
                for f in frames
            )
        )

    async def replay(part):
        (disk / "c.pcap").write_bytes(
            struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(part)
        )
        before = os.times()[2]
        code, out, said = await cli(
            net,
            "replay",
            disk / "c.pcap",
            "--schedule",
            net.folder / "schedule.json",
            "--chain-version",
            CHAIN,
            "--data-dir",
            disk / "data",
            "--out",
            disk / "out",
            "--json",
            patience=150,
        )
        assert code == 0 and out.count('"event":"block"') == len(part), said
        shutil.rmtree(disk / "data")
        shutil.rmtree(disk / "out")
        return os.times()[2] - before

    short = await replay(records[:8000])
    long = (
        sum([await replay(records[at : at + 8000]) for at in range(0, 48000, 8000)])
        if opt("control", 0)
        else await replay(records)
    )
    net.say(f"8,000 slots: {short:.1f} s of CPU; 48,000: {long:.1f} s")
    return long > 3 * 6 * short


main(case)
