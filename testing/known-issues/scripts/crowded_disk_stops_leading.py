"""A node's log has wrapped, and another program takes all free room of its XFS disk.

Exit 1 if the node goes on logging blocks and passes `status`, but can't lead.
With control=1, the room stays free.
With upgraded=1, the node then restarts with no room set aside, as after an upgrade.
"""

from rigs.basics import CONTROL, opt, until
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.disks import fill_disk, give_disk


async def case(net):
    [key] = leaders(net, 1)
    node = Node(net, "n", owners=1, log_limit="16MiB")
    give_disk(node, 320, "xfs")
    await net.start([node])
    user, slots = Consumer(node, "--from-slot", 0), iter(range(net.tip() - 100, net.tip()))

    async def log_a_block(sets):
        block = net.block(next(slots), sets=sets)
        assert await node.submit(flat(block), 20)
        await until(lambda: block.slot in user.blocks, 20)

    for _ in range(30):
        await log_a_block(50)
    if is_upgraded := opt("upgraded", 0):
        await node.stop()
        for note in node.data.glob("begun-slots*"):
            note.unlink()
    if not CONTROL:
        fill_disk(node)
    if is_upgraded:
        await net.start([node])
    await log_a_block(1)

    (block := net.folder / "block").write_text("bytes")
    identity = key.write(net.folder / "key.json")
    submit = "submit", block, "--identity", identity, "--slot", net.tip() + 2
    code, _, error = await node.command(*submit, patience=8)
    status = (await node.command("status"))[0]
    net.say(f"`status` exits with {status}, and `submit` with {code}.", error)
    return code != 0 and status == 0


main(case)
