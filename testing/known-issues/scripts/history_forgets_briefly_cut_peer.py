"""Of three members, two hold different versions of an old block, and no block names the second.
The caller can't reach its holder for the first seconds of a History call.

Exit 1 if the call ends well without that version. control=1 has no cut.
Options: cut=5 (seconds) blocks=10 sets=1 k=2
  warm=1   makes another call just before, so that the connection is open
  hold=0   the reader takes nothing for so many seconds, so a long call outlasts the cut
"""

import asyncio
import signal
import subprocess

from rigs.basics import CONTROL, FIRST, now, opt, sleep, until
from rigs.blocks import Block
from rigs.chains import TINY, give, leaders
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="256MiB", owners=1, window_behind=500, memory_limit="512MiB")
    caller, holder, far = nodes = net.members(3)
    caller.flags["window_behind"] = 10
    leaders(net)
    shape, end = dict(sets=opt("sets", 1), k=opt("k", 2)), FIRST - 50
    old = [net.block(slot, **shape) for slot in range(end - opt("blocks", 10), end)]
    at, last = len(old) * 2 // 3, old[len(old) * 4 // 5]
    other = Block(net.leader[old[at].slot], old[at].slot, old[at - 1], **TINY)
    await net.start(nodes)
    net.cut([far], [holder])
    for block in old:
        await give(net, block, holder)
    await give(net, other, far)

    async def are_held():
        held = (holder, old[-1]), (far, other)
        return not any([(await node.command("fetch", it.slot, it.id))[0] for node, it in held])

    await until(are_held, 20)
    await sleep(opt("idle", 0))
    if opt("warm", 0):
        assert (await caller.command("history", old[0].slot, last.slot, patience=60))[0] == 0
    if not CONTROL:
        net.cut([far], [caller], "brief")
    began = now()
    words = "history", old[0].slot, last.slot, "--json", "--data-dir", caller.data
    call = await asyncio.create_subprocess_exec(
        net.binary, *map(str, words), stdout=subprocess.PIPE
    )
    loop = asyncio.get_running_loop()
    loop.call_later(opt("cut", 5.0), net.heal, "brief")
    if hold := opt("hold", 0):
        loop.call_later(0.5, call.send_signal, signal.SIGSTOP)
        loop.call_later(hold, call.send_signal, signal.SIGCONT)
    out = (await asyncio.wait_for(call.communicate(), 90))[0].decode()
    came = [it.id in out for it in (old[at], other)]
    net.say(f"exit {call.returncode} after {now() - began:.1f} s; each version came: {came}")
    assert call.returncode == 0
    return not all(came)


main(case)
