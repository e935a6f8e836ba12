"""A lone node is killed just after its consumer has had a block, before it has sealed its log.
One bit of that commit then flips, and the commit's copy is overwritten with zeros.

Exit 1 if the node starts, and gives a `seq` that the consumer had to another event.
control=1 leaves the copy alone.
"""

from rigs.basics import CONTROL, until
from rigs.chains import leaders, send_blocks
from rigs.cluster import Consumer, Node, main
from rigs.log_files import commit_heads, flip, segments

BLOCK_BYTES, HEAD_BYTES = 4096, 36
# A copy has its commit's head after its own.
HEAD_IN_COPY = 40


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    await net.start([node])
    tail = Consumer(node)
    await send_blocks(net, node, tail, 3, sets=1)
    await node.stop()
    await tail.stop()
    path = segments(node)[-1]
    start, length, _ = commit_heads(path)[-1]
    assert length > HEAD_BYTES, "the log had been sealed"
    data = path.read_bytes()
    copy = data.index(data[start : start + HEAD_BYTES]) - HEAD_IN_COPY
    assert copy < start and copy % BLOCK_BYTES == 0
    flip(path, start + HEAD_BYTES)
    if not CONTROL:
        with path.open("r+b") as file:
            file.seek(copy)
            file.write(bytes(BLOCK_BYTES))
    if not await node.start():
        return False
    fresh = Consumer(node, name="fresh")
    await send_blocks(net, node, fresh, 2, sets=1)
    await until(lambda: fresh.events[-1]["seq"] > tail.events[-1]["seq"], 10)
    before, after = (
        {e["seq"]: (e["event"], e.get("slot")) for e in c.events if e["seq"]} for c in (tail, fresh)
    )
    changed = {seq: (it, after[seq]) for seq, it in before.items() if after.get(seq, it) != it}
    net.say("numbers used again:", changed)
    return changed


main(case)
