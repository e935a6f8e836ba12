"""A lone node is killed as soon as its consumer has a block, and one bit of that block flips on
the disk. Before the next start, the folder is copied to another disk (how=moved), or becomes an
overlay's lower layer (how=layer).

Exit 1 if the start erases the block as torn, and gives its `seq` to another event. control=1 leaves
the folder where it is.
"""

import shutil
import subprocess

from rigs.basics import CONTROL, opt, sleep
from rigs.chains import leaders, send_blocks
from rigs.cluster import Consumer, Node, main
from rigs.commands import verify
from rigs.disks import give_disk
from rigs.log_files import flip, segments


def put_overlay_on(node, lower):
    upper, work, top = node.disk / "upper", node.disk / "work", node.folder / "top"
    for folder in upper, work, top:
        folder.mkdir()
    layers = f"lowerdir={lower},upperdir={upper},workdir={work}"
    subprocess.run(["mount", "-t", "overlay", "-o", layers, "none", top], check=True)
    node.data = top / "data"


def by_seq(tail):
    return {e["seq"]: (e["event"], e.get("slot")) for e in tail.events}


async def case(net):
    how = "" if CONTROL else opt("how", "moved")
    node = Node(net, "node", log_limit="16MiB")
    leaders(net)
    give_disk(node, 320, "ext4")
    lower = node.disk / "lower"
    lower.mkdir()
    node.data = lower / "data"
    await net.start([node])
    tail = Consumer(node)
    await send_blocks(net, node, tail, 5, sets=1)
    await node.stop()
    await tail.stop()

    segment = segments(node)[0]
    flip(segment, segment.read_bytes().index(net.head.sets[0].fragments[3][200:264]))
    if how == "layer":
        put_overlay_on(node, lower)
    if how == "moved":
        no_socket = shutil.ignore_patterns("api.sock")
        node.data = shutil.copytree(node.data, node.folder / "moved", ignore=no_socket)

    verified = verify(node)
    assert await node.start()
    await sleep(1)
    fresh = Consumer(node, name="fresh")
    await sleep(2)
    before, after = by_seq(tail), by_seq(fresh)
    assert after
    reused = {seq: (it, after[seq]) for seq, it in before.items() if after.get(seq, it) != it}
    net.say("log verify exits", verified.returncode, "| numbers used again:", reused)
    return reused


main(case)
