"""The members of a chain with `rotation` are given a schedule with a new leader, and reload.

Exit 1 if `wait-restart` then refuses, for leaders that a restart would lose. The reload itself has
ended those. In the control the operator reloads twice.
"""

from rigs.basics import CONTROL, until, within
from rigs.blocks import Key
from rigs.cluster import light, main, write_leaders
from rigs.commands import run_command


async def case(net):
    light(net)
    old, new, folder = Key("old"), Key("new"), net.folder / "schedules"
    folder.mkdir()
    write_leaders(folder / "0.json", {1: old})
    net.flags |= dict(rotation=old.text, schedule=folder)
    nodes = net.members(4)
    await net.start(nodes)

    async def wait_restart():
        words = "wait-restart", "--data-dir", nodes[0].data
        code, out, errors = await run_command(net.binary, *words, patience=15)
        net.say("wait-restart exits", code, out.strip(), errors.strip())
        return code

    async def may_restart():
        return await wait_restart() == 0

    await until(may_restart, 30)
    write_leaders(folder / "1.json", dict.fromkeys(range(2000, 50_000), new))
    for node in nodes * (2 if CONTROL else 1):
        assert await node.call("Reload")
    return not await within(may_restart, 10)


main(case)
