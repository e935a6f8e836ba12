"""A lying leader takes the node past `memory-limit`, by leaving one or two fragments in each page
of the sets' pool.

Input: a lone node with the default `memory-limit`. One leader has a third of the slots, and
sends at most 100,000 packets a second.

1. It fills the memory that sets may borrow with 67:67 sets that are one fragment short. After
each, it sends one fragment of a set that it never completes.

2. It completes the others. The node now counts 6 MiB of incomplete sets, and can give back none
of their pages.

3. It signs slots of 16,384 small sets, whose rows the limit has room for, and then completes
800 large sets at once.

Right: the peak resident size stays within the limit. control=1: the same packets, but the
fragments that stay come together at the end of step 1. memory=256 runs it at that limit. With
sync=1, step 3 is honest full load with one write that takes 1 s.
"""

import ctypes
import os
import sys
import time

from rigs.load import LIAR, D, L, N, Net, Sets, bg, each, opt, third, until

limit, liars = opt("memory", 512), third(range(900, 1400))
net = Net(lead_in=0, bad=liars, args=["--log-limit", "2GiB", "--memory-limit", f"{limit}MiB"])
node = net.nodes[0]
net.up()


def say(step):
    resident = (
        int([line for line in open(f"/proc/{node.p.pid}/status") if "VmRSS" in line][0].split()[1])
        / 1024
    )
    print(
        (
            f"{step}: resident {resident:.0f} MiB, peak {node.rss():.0f}, limit {limit}; "
            f"incomplete sets {node.metrics()['incomplete_set_bytes'] / 2**20:.0f} MiB"
        ),
        flush=True,
    )


def send(buffer, places, rate):
    count = len(places)
    L.send_plan(
        buffer,
        (ctypes.c_int * count)(*places),
        (D * count)(*[j / rate for j in range(count)]),
        N(count),
        *net.dest([node]),
        D(time.time()),
    )


slots, sets = [slot for slot in liars if slot >= net.tip() - 100], limit * 7 // 4
fillers = each(
    lambda slot: Sets(LIAR, slot, sets, 67, 67, first=67, end=False, frm=67, keep=67), slots[:4]
)
pins = Sets(LIAR, slots[4], 4 * sets // 66 + 1, 67, 67, first=67, end=False, frm=67, keep=66)
for n, filler in enumerate(fillers):

    def pin(i):
        return [] if opt("control", 0) else [filler.count + n * sets + i]

    send(
        ctypes.string_at(filler.buf, filler.count * 1228) + pins.buf.raw,
        [at for i in range(sets) for at in [*range(67 * i, 67 * i + 66), *pin(i)]],
        100_000,
    )
if opt("control", 0):
    send(pins.buf, range(4 * sets), 100_000)
time.sleep(0.3)
say("filled")
for filler in fillers:
    send(filler.buf, range(66, filler.count, 67), 1000)
time.sleep(1.5)
say("completed")

if opt("sync", 0):
    libc, tasks, first = ctypes.CDLL(None), f"/proc/{node.p.pid}/task/", (net.tip() + 15) // 12 * 12
    writer = next(
        int(task)
        for task in os.listdir(tasks)
        if open(tasks + task + "/comm").read().startswith("kw-ledger")
    )

    def hold_write():
        until(net.at(first + 2))
        is_writing = False
        while not is_writing:
            assert libc.ptrace(0x4206, writer, 0, 0) == 0
            libc.ptrace(0x4207, writer, 0, 0)
            os.waitpid(writer, 0x40000000)  # seize, interrupt
            is_writing = (
                open(f"{tasks}{writer}/syscall")
                .read()
                .startswith({"x86_64": "328 ", "aarch64": "287 "}[os.uname().machine])
            )
            time.sleep(is_writing)
            libc.ptrace(17, writer, 0, 0)
            time.sleep(0.0003)

    bg(hold_write)
    net.lead(range(first, first + 7), 1298, [node])
    time.sleep(1.5)
else:

    def make(slot):
        return Sets(LIAR, slot, 16384, 1, 1, first=1, stride=3, end=False, frm=1, keep=1)

    todo = [slot for slot in slots[5:] if slot > net.tip() - 110][
        : opt("slots", 56 if limit > 256 else 48)
    ]
    for at in range(0, len(todo), 4):
        for small in each(make, todo[at : at + 4]):
            until(net.at(small.slot - 15))
            send(small.buf, range(small.count), 50_000)
    if (
        limit > 256
    ):  # Also sets that it has saved up, in the pages that it holds, and completes at once.
        saved = each(
            lambda slot: Sets(LIAR, slot, 400, 67, 67, first=67, end=False, frm=67, keep=67),
            slots[slots.index(todo[-1]) + 1 :][:2],
        )
        until(net.at(saved[-1].slot - 15))
        for one in saved:
            send(one.buf, [at for at in range(one.count) if at % 67 < 66], 100_000)
        for one in saved:
            send(one.buf, range(66, one.count, 67), 100_000)
        time.sleep(1)
say("end")
assert node.p.poll() is None
sys.exit(int(node.rss() > limit))
