"""Of three members, two hold different versions of an old block, and no block names the second.
Its holder is paused for 6 s just as the third member calls History for the slot.

Exit 1 if the call ends well without that version. control=1 has no pause.
"""

import asyncio
import signal

from rigs.basics import CONTROL, FIRST, sleep, until
from rigs.blocks import Block
from rigs.chains import TINY, leaders
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="8MiB", owners=1, window_behind=150, memory_limit="256MiB")
    caller, holder, slow = nodes = net.members(3)
    caller.flags["window_behind"] = 10
    leaders(net)
    await net.start(nodes)
    net.cut([slow], [holder])
    old = [net.block(slot, **TINY) for slot in range(FIRST - 60, FIRST - 50)]
    other = Block(net.leader[old[4].slot], old[4].slot, old[3], **TINY)
    for block in old:
        net.send(block.sets[0].fragments, [holder])
    net.send(other.sets[0].fragments, [slow])

    async def are_held():
        held = (holder, old[-1]), (slow, other)
        return not any([(await node.command("fetch", it.slot, it.id))[0] for node, it in held])

    await until(are_held, 20)
    if not CONTROL:
        slow.process.send_signal(signal.SIGSTOP)
    call = asyncio.ensure_future(caller.command("history", other.slot, other.slot))
    await sleep(6)
    slow.process.send_signal(signal.SIGCONT)
    code, lines, _ = await call
    came = [any(line.get("id") == it.id for line in lines) for it in (old[4], other)]
    net.say("exit code, and whether each version came:", code, came)
    assert code == 0
    return not all(came)


main(case)
