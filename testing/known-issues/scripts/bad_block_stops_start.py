"""A node on btrfs logs 12 blocks and stops cleanly. One bit then flips on the device under the
file system, which so answers reads of that 4 KiB block with EIO, as any drive does for a bad
sector. The bit is in the index of the last full segment (what=spare: in the file that was made
in advance and holds nothing; what=set: in one set of the newest segment). Needs root, for a
loop device.

Exit 1 if the node won't start or stay up, or refuses any block but that of the damaged set. The
control flips the same bit through the file system, so that reads succeed.

Options: what=index|spare|set
"""

import os
import signal
import subprocess

from rigs.basics import opt, sleep, spans
from rigs.blocks import Key
from rigs.chains import send_blocks
from rigs.cluster import Consumer, Node, main
from rigs.commands import served, starts
from rigs.log_files import commits, flip, segments


async def case(net):
    node = Node(net, "node", log_limit="16MiB")
    keys = [Key(c) for c in "abc"]
    net.schedule(lambda slot: keys[slot % 3])
    image, disk, what = node.folder / "image", node.folder / "disk", opt("what", "index")
    with image.open("wb") as file:
        file.truncate(256 << 20)
    disk.mkdir()
    node.data = disk / "data"

    def sh(*words):
        return subprocess.run(words, check=True, stdout=subprocess.DEVNULL)

    sh("mkfs.btrfs", "-q", image)
    sh("mount", "-o", "loop", image, disk)
    await net.start([node])
    tail = Consumer(node)
    slots = await send_blocks(net, node, tail, 11, sets=12)
    while commits(segments(node)[-1])[0] or not segments(node)[-1].stat().st_size:
        slots += await send_blocks(net, node, tail, 1, sets=12)
        await sleep(0.2)
    await node.stop(signal.SIGTERM)
    await tail.stop()
    *_, full, newest, spare = segments(node)
    mark = os.urandom(32)
    lost = []
    if what == "index":
        path, at = full, commits(full)[1]
    elif what == "set":
        path, at = (
            newest,
            next(
                blob + 5000
                for _, records in commits(newest)[0]
                for _, _, blob, size in records
                if size > 12000
            ),
        )
    else:
        # Its zeros can't be found on the device, so they are marked. A reused file holds old sets
        # there.
        path, at = (
            spare,
            8192,
        )
        with path.open("r+b") as file:
            file.seek(at)
            file.write(mark)
    needle = path.read_bytes()[at : at + 32]
    if what == "set":
        lost = [
            slot
            for slot in slots
            if any(
                needle[:12] in it or needle[20:] in it
                for one in net.signed[slot].sets
                for it in one.fragments
            )
        ]
        assert len(lost) == 1
    if opt("control", 0):
        flip(path, at)
    else:
        sh("umount", disk)
        device = image.read_bytes()
        assert device.count(needle) == 1
        flip(image, device.find(needle))
        sh("mount", "-o", "loop", image, disk)
    net.say(f"one bit at byte {at} of {path.name}; the newest segment is {newest.name}")
    if not await starts(node):
        await starts(node)
        return True
    got, said = await served(node, slots)
    net.say("fetch refuses", spans(set(slots) - set(got)), said)
    return not set(slots) - set(lost) <= set(got)


main(case)
