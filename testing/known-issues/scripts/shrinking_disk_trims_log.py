"""The disk's size is what the node uses plus what others leave free, as a ZFS dataset reports it
(here a tmpfs that is resized). Others take all but 1 MiB before each of 10 restarts.

Exit 1 if the log falls over three segments below its floor, half of its largest size. In the
control a file takes the same room on a disk of fixed size.
"""

import shutil
import signal

from rigs.basics import CONTROL, FIRST, sleep
from rigs.chains import TINY, leaders
from rigs.cluster import Node, main
from rigs.commands import run
from rigs.log_files import segments


async def case(net):
    node = Node(net, "n0", log_limit="64MiB", window_behind=8, tip="host")
    leaders(net)
    disk = node.folder / "disk"
    disk.mkdir()
    node.data = disk / "data"
    assert not run("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk).returncode
    await node.start()
    slot = FIRST

    async def lead(count, **shape):
        nonlocal slot
        for _ in range(count):
            slot += 1
            await node.set_tip(slot)
            await node.submit(
                [f for one in net.block(slot, **shape).sets for f in one.fragments], 3
            )
            await sleep(0.02)

    await lead(200, sets=40, k=8)

    def size():
        return sum(p.stat().st_blocks * 512 for p in segments(node))

    peak, segment, sizes = size(), max(p.stat().st_size for p in segments(node)), []
    for _turn in range(10):
        await node.stop(signal.SIGTERM)
        usage = shutil.disk_usage(disk)
        if CONTROL:
            with (disk / "other").open("ab") as other:
                other.write(bytes(max(0, usage.free - (1 << 20))))
        else:
            assert not run("mount", "-o", f"remount,size={usage.used + (1 << 20)}", disk).returncode
        assert await node.start()
        await lead(3, **TINY)
        await sleep(1)
        sizes.append(size() >> 20)
    net.say(
        f"largest {peak >> 20} MiB, segments of {segment >> 10} KiB. After each restart, MiB:",
        sizes,
    )
    return size() < peak / 2 - 3 * segment


main(case)
