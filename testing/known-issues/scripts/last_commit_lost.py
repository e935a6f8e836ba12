"""A node is killed as soon as its consumer has a block. Its folder is copied, and the copy loses
the whole commit with that block's last set. A power cut can leave the same bytes.

The set comes again as fragments (from=fragments), from a peer (from=peer), or from a peer after its
slot has left the window (from=old).

Exit 1 if a `seq` is used again, `log verify` does not name the set or fails, or a new consumer or
follower does not get the block once the set has come. control=1 loses nothing.
"""

import json
import shutil
import subprocess

from rigs.basics import CONTROL, opt, sleep, within
from rigs.chains import leaders, send, send_blocks
from rigs.cluster import Consumer, Node, main, short
from rigs.commands import verify
from rigs.log_files import commits, segments


def lose_last_commit(node):
    segment = segments(node)[0]
    found, end = commits(segment)
    start, records = found[-1]
    assert any(blob > 1000 for *_, blob in records), "the kill came after the seal"
    with segment.open("r+b") as file:
        file.seek(start)
        file.write(bytes(end - start))


def by_seq(tail):
    return {e["seq"]: e.get("slot") for e in tail.events if e["seq"]}


async def case(net):
    source = opt("from", "fragments")
    net.flags |= dict(log_limit="64MiB", window_behind=10 if source == "old" else None)
    nodes = [Node(net, "node")] if source == "fragments" else net.members(2)
    node = nodes[0]
    leaders(net)
    await net.start(nodes)
    tail = Consumer(node)
    *_, slot = await send_blocks(net, node, tail, 3, sets=2)
    await node.stop()
    await tail.stop()
    send(net, net.head, nodes[1:])
    no_socket = shutil.ignore_patterns("*.sock")
    node.data = shutil.copytree(node.data, node.folder / "copy", ignore=no_socket)
    if not CONTROL:
        lose_last_commit(node)
    verified = verify(node)
    is_named = CONTROL or "being written at a crash" in verified.stdout

    await sleep(10 if source == "old" else 0)
    await net.start([node])
    fresh, output = Consumer(node, name="fresh"), node.folder / "followed"
    words = ["follow", "--data-dir", node.data, "--from-slot", str(slot), "--json"]
    follower = subprocess.Popen([net.binary, *words], stdout=output.open("w"))
    try:
        is_told = True
        if source == "fragments" and not CONTROL:
            is_told = await within(lambda: fresh.abandoned().get(slot) == "lost", 5)
            send(net, net.head, [node])

        def is_followed():
            events = map(json.loads, output.read_text().split("\n")[:-1])
            return any((e["event"], e.get("slot")) == ("block", slot) for e in events)

        has_come = await within(lambda: slot in fresh.blocks and is_followed(), 30)
    finally:
        follower.kill()
    before, after = by_seq(tail), by_seq(fresh)
    reused = {seq: (it, after[seq]) for seq, it in before.items() if after.get(seq, it) != it}
    is_whole = "being written" not in verify(node).stdout
    net.say(verified.stdout, short(fresh), "| numbers used again:", reused)
    # In the window, catching up fetches the set before any consumer is served.
    is_in_time = source != "peer" or not fresh.abandoned()
    is_sound = verified.returncode == 0 and is_named and is_whole
    return reused or not (is_sound and is_told and has_come and is_in_time)


main(case)
