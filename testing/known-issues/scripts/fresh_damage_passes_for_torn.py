"""A lone node delivers five blocks, and is killed IDLE seconds after its consumer had the last.
One bit of that block then flips on the disk.

Exit 1 if nothing names the damage, and a `seq` that the consumer had is given to another event.
control=1 idles for 3 s.

Options: idle=0
"""

from rigs.basics import opt, sleep, until
from rigs.chains import leaders, send
from rigs.cluster import Consumer, Node, main
from rigs.commands import run


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    await net.start([node])
    tail = Consumer(node)
    first = net.tip() + 1
    for slot in range(first, first + 5):
        await net.at(slot)
        send(net, net.block(slot, sets=1), [node])
    await until(lambda: slot in tail.blocks, 2)
    await sleep(3 if opt("control", 0) else opt("idle", 0.0))
    await node.stop()
    await tail.stop()
    needle, flips = net.head.sets[0].fragments[3][200:264], 0
    for path in (node.data / "log").glob("*.segment"):
        if (at := path.read_bytes().find(needle)) >= 0:
            with path.open("r+b") as file:
                file.seek(at)
                file.write(bytes([needle[0] ^ 1]))
                flips += 1
    assert flips == 1
    verify = run(
        net.binary,
        "log",
        "verify",
        "--data-dir",
        node.data,
        "--schedule",
        net.folder / "schedule.json",
    )
    assert await node.start()
    await net.at(slot + 2)
    send(net, net.block(slot + 2, sets=1), [node])
    fresh = Consumer(node, name="fresh")
    await sleep(2)
    before, after = (
        {e["seq"]: (e["event"], e.get("slot")) for e in c.events} for c in (tail, fresh)
    )
    changed = {seq: (it, after[seq]) for seq, it in before.items() if after.get(seq, it) != it}
    net.say(
        "log verify exits",
        verify.returncode,
        "| the block is still in the log:",
        slot in fresh.blocks,
        "| numbers used again:",
        changed,
    )
    return changed and verify.returncode == 0


main(case)
