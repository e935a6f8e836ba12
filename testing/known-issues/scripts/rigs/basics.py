"""Constants, options and waiting, for every rig."""

import asyncio
import os
import sys
import time

CHAIN, SLOT_S, FIRST = 4242, 0.4, 1000

UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"] + [
    "--map-root-user"
] * (os.geteuid() != 0)

sleep, now = asyncio.sleep, time.time


def opt(name, default):
    for word in sys.argv[2:]:
        if word.startswith(name + "="):
            return type(default)(word.split("=", 1)[1])
    return default


async def within(holds, seconds):
    """What `holds` gives once that is true, or at the deadline. The caller judges the outcome."""
    deadline = now() + seconds
    while True:
        value = holds()
        if asyncio.iscoroutine(value):
            value = await value
        if value or now() > deadline:
            return value
        await sleep(0.05)


async def until(holds, seconds):
    """Waits for something that the script can't go on without."""
    value = await within(holds, seconds)
    assert value, f"it has not happened within {seconds} s"
    return value


def spans(slots):
    out = []
    for slot in sorted(slots):
        if out and out[-1][1] + 1 >= slot:
            out[-1][1] = slot
        else:
            out.append([slot, slot])
    return ",".join(str(a) if a == b else f"{a}-{b}" for a, b in out) or "none"


CONTROL = opt("control", 0)
