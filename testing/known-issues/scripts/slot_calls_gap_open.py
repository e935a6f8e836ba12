"""A slot ends in a `gap` while the host's root holds it in the window, and one set of it comes
afterwards.

Exit 1 if `keelway slot` calls it "still open". control=1 sends no such set.
"""

import asyncio
import signal

from rigs.basics import opt, sleep, until
from rigs.blocks import Key
from rigs.chains import broadcast
from rigs.cluster import User, main
from rigs.commands import Box, run_command


async def case(net):
    L = [Key(f"l{i}") for i in range(4)]
    net.schedule(lambda s: L[s // 4 % 4])
    n = Box(net, "n", peers=None, window_behind=10)
    await n.start()
    c = User(n)
    lost = net.tip() + 8
    broadcast(net, lambda: [] if net.signed and max(net.signed) == lost else [n], sets=3, k=4)
    root = [net.tip()]

    async def host():
        while True:
            await n.set_tip(net.tip())
            await n.set_root(root[0] or net.tip() - 1)
            await sleep(0.4)

    _task = asyncio.ensure_future(host())
    await until(lambda: lost in c.gaps(), 30)
    if not opt("control", 0):
        net.send(net.signed[lost].sets[1].fragments, [n])
    await sleep(1)
    root[0] = 0
    await sleep(12)
    await n.stop(signal.SIGTERM)
    print(
        [e["event"] for e in c.events if e.get("slot") == lost or e.get("first_slot") == lost],
        (await run_command(net.binary, "slot", lost, "--config", n.toml))[1].splitlines()[0],
    )
    return (await n.command("slot", lost))[1][0]["verdict"] == "open"


main(case)
