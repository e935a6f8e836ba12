"""A node that had taken a key over stops. Another inherits its place on a new folder, and restarts.
As soon as that one says `member` again, the first is started.

Exit 1 if, in any of 20 rounds, the first does not become the spare. control=1 waits 3 s before that
start.
"""

import signal

from rigs.basics import CONTROL, sleep, within
from rigs.cluster import light, listing, main
from rigs.commands import Box, gets_role


async def case(net):
    light(net)
    a, b, listed = members = [Box(net, name) for name in ("a", "b", "listed")]
    first, heir = (Box(net, name, listed.key) for name in ("first", "heir"))
    net.schedule(lambda slot: a.key)
    for node in net.nodes:
        listing(net, [(it, 100) for it in members], node.peers)
    await net.start([a, b, first])

    def has_stored():
        file = heir.data / "takeover"
        return file.exists() and file.read_text().startswith(heir.key.text)

    for number in range(20):
        assert (await first.take(first.key, "--force"))[0] == 0
        await sleep(2)
        await first.stop(signal.SIGTERM)
        for is_restart in False, True:
            if is_restart:
                await heir.stop(signal.SIGTERM)
            await heir.start()
            assert await gets_role(heir, "member", 20) and await within(has_stored, 20)
        await sleep(3 * CONTROL)
        await first.start()
        if not await gets_role(first, "spare", 10):
            net.say("in round", number, "they are", await first.role(), "and", await heir.role())
            return True
        await heir.stop()
        heir.wipe()
    return False


main(case)
