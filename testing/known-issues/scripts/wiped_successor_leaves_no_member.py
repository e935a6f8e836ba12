"""A spare takes over, and the old primary runs on as its spare. The new member then loses its data
folder and is started again. With what=restore it gets a copy from before the takeover.

Exit 1 if 60 s later the key has not exactly one member, or a node is not ready. That is a limit.
control=1 keeps the folder. list=1 uses a peer list.
With operator=1, both must say `no_member` and be ready, but for a node that refuses its host's
blocks, which must not be. `set-identity` must then settle it, unforced.
"""

import shutil
import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import listing, main
from rigs.commands import Box, for_people, gets_role, warnings, why_not_ready
from rigs.joining import Epochs


async def case(net):
    old, b, c, spare = (Box(net, name) for name in ("old", "b", "c", "spare"))
    members, copy = [old, b, c], net.folder / "copy"
    for node in net.nodes:
        listing(net, [(it, 100) for it in members], node.peers)
        if not opt("list", 0):
            node.config |= dict(peers=None, entrypoint=[f"{it.host}:8002" for it in (old, b)])
    old.config["spares"], spare.config["primary"] = [spare.key.text], old.key.text
    Epochs(net, 1000, lambda epoch: {it.key: 100 for it in members})
    await net.start(net.nodes)
    net.lead([b, c], sets=1, k=4)
    copy.mkdir()
    if opt("what", "") == "restore":
        await spare.stop(signal.SIGTERM)
        socket = shutil.ignore_patterns("api.sock")
        shutil.copytree(spare.data, copy, ignore=socket, dirs_exist_ok=True)
        await net.start([spare])
    assert (await spare.take(old.key))[0] == 0
    assert await gets_role(spare, "member", 10) and await gets_role(old, "spare", 10)
    await spare.stop(signal.SIGTERM)
    if not CONTROL:
        spare.wipe()
        copy.rename(spare.data)
    await spare.start()

    async def is_settled():
        roles = sorted([await old.role(), await spare.role()])
        return roles == ["member", "spare"] and await old.ready() and await spare.ready()

    async def says_it_refuses():
        return "refuses its host's blocks" in await why_not_ready(spare)

    async def both_say_so():
        names = [{it["name"] for it in await warnings(node)} for node in (old, spare)]
        expected = [{"no_member"}, {"no_member"} | ({"not_ready"} if refuses else set())]
        return [it & {"no_member", "not_fed", "not_ready"} for it in names] == expected

    # Without a list, the wiped node has no way to the other members.
    refuses = not opt("list", 0)
    if opt("operator", 0) and await within(both_say_so, 60):
        if refuses:
            await until(says_it_refuses, 30)
            assert not await spare.ready()
        assert (await spare.take(old.key))[0] == 0
    if await within(is_settled, 60):
        return False
    for node in old, spare:
        code, text = await for_people(node, "status")
        net.say(node, await node.role(), await why_not_ready(node) or "ready", "| status:", code)
        print(*(it for it in text.splitlines() if "spare" in it or "fix" in it), sep="\n")
    return True


main(case)
