"""Times a client on two cores: `clients/check KEELWAY --bench [LANGUAGE]`."""

import os
import time
from random import Random
from statistics import median

from rig import Rig

BLOCK_BYTES = 40_000_000
BLOCKS = 20


def measure(rig: Rig) -> None:
    """It produces large blocks one after another, and then reads them back as fast as it can."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    rig.programs.drivers[rig.language][:0] = "taskset", "-c", cores
    roomy = "--owners=4", "--log-limit=4GiB", "--memory-limit=2GiB"
    node = rig.node("node", *roomy).start(tip=BLOCKS)
    file = rig.write("block", Random(0).randbytes(BLOCK_BYTES))
    slots = list(range(1, BLOCKS + 1))

    leader = rig.drive("produce", [node], slots=slots, file=file)
    first, *later = (leader.next("produced")["ms"] for _ in slots)
    print(
        f"{rig.language}: 40 MB are durable after {median(later):.0f} ms "
        f"(slowest {max(later):.0f}, first {first:.0f})"
    )

    follower = rig.drive("blocks", [node], from_=1, quiet=True)
    times = [time.monotonic() for _ in slots if follower.next("block")]
    rate = (BLOCKS - 1) * BLOCK_BYTES / (times[-1] - times[0])
    print(f"{rig.language}: it follows {rate / 1e6:.0f} MB/s of whole blocks")
