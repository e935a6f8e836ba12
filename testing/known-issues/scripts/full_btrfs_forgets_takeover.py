"""A spare's btrfs disk is full when it takes over from a dead primary. It is killed 3 s later, the
disk gets room, and it starts again. how=old_file: its folder has the `takeover` file that 0.4.0
left once the spare had given the key back. how=snapshot: the disk had a snapshot taken.

Exit 1 if `set-identity` succeeded, and the node is not the member after the restart. control=1
leaves room.
"""

import asyncio

from rigs.basics import CONTROL, opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Node, main
from rigs.commands import cli, has_role, run
from rigs.disks import fill_disk, free_disk, give_disk


async def case(net):
    net.flags = dict(log_limit="16MiB", owners=1)
    primary, *others = members = net.members(4)
    spare, how = Node(net, "spare", primary=primary.key.text), opt("how", "old_file")
    primary.flags["spares"] = spare.key.text
    leaders(net)
    give_disk(spare, 400, "btrfs")
    if how == "old_file":
        # As 0.4.0 wrote it: a short and ordinary file, which btrfs can't overwrite in place.
        spare.data.mkdir()
        (spare.data / "takeover").write_text(f"{spare.key.text} 0\n")
    await net.start(members)
    chain(net, others)
    await net.start([spare])
    await sleep(2)
    assert await has_role(spare, "spare")
    if how == "snapshot":
        run(
            "btrfs", "subvolume", "snapshot", "-r", spare.disk, spare.disk / "old"
        ).check_returncode()

    async def keep_full():
        while not CONTROL:
            await asyncio.to_thread(fill_disk, spare)
            await sleep(0.002)

    filler = asyncio.ensure_future(keep_full())
    await sleep(5)
    await primary.stop()
    code, _, said = await cli(
        net, "set-identity", primary.folder / "key.json", "--data-dir", spare.data
    )
    await sleep(3)
    await spare.stop()
    filler.cancel()
    await sleep(1)
    free_disk(spare)
    run("sync", "-f", spare.disk)
    assert await spare.start()
    is_member = await within(lambda: has_role(spare, "member"), 10)
    net.say("set-identity exits", code, said[-150:], "| after the restart:", await spare.role())
    return code == 0 and not is_member


main(case)
