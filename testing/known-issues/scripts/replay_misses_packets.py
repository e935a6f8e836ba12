"""A capture holds four blocks. how=length: one bit is flipped in the length of a record in its
middle, about 130 kB from the end.

Exit 1 if `replay` leaves blocks out, and exits 0 as for a file that was cut off. how=straddle:
the capture is split in the middle of a set, of which neither file has enough, and both are
replayed on one folder.

Exit 1 if a block is lost. control=1 flips no bit, or splits between two sets.

Options: how=length|straddle
"""

import struct

from rigs.basics import CHAIN, FIRST, now, opt
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import run


async def case(net):
    leaders(net)
    is_control = opt("control", 0)
    blocks = [net.block(FIRST + n, sets=3) for n in range(4)]
    packets = [f for b in blocks for one in b.sets for f in one.fragments[8:26]]

    def record(n, data):
        frame = (
            struct.pack(
                ">BBHIBBH4s4sHHHH",
                0x45,
                0,
                28 + len(data),
                0,
                64,
                17,
                0,
                b"\x7f\0\0\2",
                b"\x7f\0\0\1",
                9,
                8002,
                8 + len(data),
                0,
            )
            + data
        )
        return bytearray(struct.pack("<IIII", int(now()), n, len(frame), len(frame)) + frame)

    records = [record(n, it) for n, it in enumerate(packets)]
    if opt("how", "length") == "length":
        records[108][10] ^= 2 * (not is_control)
        files = [records]
    else:
        at = 18 * 4 + 9 * (not is_control)
        files = [records[:at], records[at:]]
    for n, part in enumerate(files):
        path = net.folder / f"{n}.pcap"
        path.write_bytes(
            struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101) + b"".join(part)
        )
        done = run(
            net.binary,
            "replay",
            path,
            "--schedule",
            net.folder / "schedule.json",
            "--chain-version",
            CHAIN,
            "--data-dir",
            net.folder / "data",
            "--out",
            net.folder / "out",
            "--json",
        )
        net.say(
            "replay exits",
            done.returncode,
            done.stdout.splitlines()[-1:],
            done.stderr.replace(str(net.folder), "")[-200:],
        )
    written = len(list((net.folder / "out").glob("*.block")))
    net.say(written, "of 4 blocks")
    return written < 4 and done.returncode == 0


main(case)
