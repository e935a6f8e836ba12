"""A primary's config that 0.6.0 runs must still start after the upgrade.

It has `memory-limit = "256MiB"`, `owners = 2` and a spare. No upgrade step asks for more memory.
control=1: it names no spare.
"""

import signal

from rigs.basics import CONTROL, until
from rigs.blocks import Key
from rigs.builds import release
from rigs.cluster import light, main
from rigs.commands import starts

OLD = release("0.6.0")


async def case(net):
    light(net)
    primary, other = net.members(2)
    net.schedule(lambda slot: other.key)
    primary.flags = dict(owners=2, spares=None if CONTROL else Key("spare").text)
    await other.start()
    await primary.start(OLD)
    await until(primary.ready, 20)
    await primary.stop(signal.SIGTERM)
    return not await starts(primary)


main(case)
