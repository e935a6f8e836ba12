"""Each member of a small cluster moves in turn, with its data folder and by the steps of
docs/moving.md.

Exit 1 if the last one to move has not been found 30 s later, though all others run and it knew
where they were. In the control, one of the others stays at its listed address.

Options: members=3
"""

import signal

from rigs.basics import opt, sleep, within
from rigs.blocks import Key
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="64MiB", owners=1)
    nodes = net.members(opt("members", 3))
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda s: keys[s // 4 % 4])
    await net.start(nodes)
    for n in nodes[opt("control", 0) :]:
        await n.stop(signal.SIGTERM)
        n.host = net.new_address()
        await n.start()

        async def is_found():
            return await n.role() == "member" and await n.ready()

        found = await within(is_found, 30)
        net.say(n, "moved:", await n.role(), (await n.status()).get(3, b"ready").decode())
        if not found:
            return True
        await sleep(5)


main(case)
