"""The second member has named the first as its entrypoint, and three more have named the second,
which has since stopped.
The first has little stake. It loses its disk and restarts, up to `tries` times, with no cut.
Exit 1 if it once says that it is ready while it has met no member, and so lacks the window.
In the control all have named the first.

Options: tries=22
"""

import random
import signal

from rigs.api import fields
from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import main
from rigs.joining import Epochs, cluster, member

PEERS = 28  # A field of NodeStatus.


async def case(net):
    first, second = cluster(net, 2)
    later = [member(net, f"m{i}", first if CONTROL else second) for i in range(3)]
    stakes = {n.key: 100 if n in later else 1 for n in net.nodes}
    Epochs(net, 1000, lambda _: stakes, lambda slot: later[slot // 2 % 3].key)
    net.flags["window_behind"] = 40
    await net.start(net.nodes)
    await sleep(1)
    await second.stop(signal.SIGTERM)
    net.lead(later, sets=1, k=4)
    await sleep(3)
    for attempt in range(opt("tries", 22)):
        await first.stop()
        first.wipe()
        await sleep(random.random())
        assert await first.start()

        async def status_once_ready():
            return (status := await first.status()).get(2) and status

        status = await within(status_once_ready, 30)
        assert status
        if not fields(status.get(PEERS, b"")).get(1):
            net.say(f"start {attempt + 1}: ready, and knows no other member")
            return True


main(case)
