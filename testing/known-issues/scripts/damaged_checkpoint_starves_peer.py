"""One of two members is down while the other logs 36 blocks. One bit flips in the checkpoint of
the holder's middle segment. Both start.

Exit 1 if, 45 s later, the other lacks blocks that lie wholly in sound segments. The control
flips a bit of a set in that segment.
"""

import asyncio
import signal

from rigs.basics import CONTROL, sleep, within
from rigs.chains import chain, leaders, send_blocks
from rigs.cluster import Consumer, User, main
from rigs.log_files import commits, flip, segments


async def case(net):
    net.flags = dict(log_limit="16MiB", window_behind=8)
    holder, other = nodes = net.members(2)
    other.flags["log_limit"] = "128MiB"
    leaders(net)
    await net.start(nodes)
    tail, user = Consumer(holder), User(other)
    first = await send_blocks(net, holder, user, 3, sets=1)
    await other.stop(signal.SIGTERM)
    slots = await send_blocks(net, holder, tail, 36, sets=12)
    await sleep(4)
    await holder.stop(signal.SIGTERM)
    await tail.stop()
    used = [path for path in segments(holder) if commits(path)[0]]
    path = used[len(used) // 2]
    found, data = commits(path)[0], path.read_bytes()
    assert len(used) >= 6
    sound = {
        slot
        for slot in slots
        if not any(one.fragments[0][200:232] in data for one in net.signed[slot].sets)
    }
    flip(
        path,
        next(blob + 500 for _, records in found for _, _, blob, size in records if size > 9000)
        if CONTROL
        else found[0][1][0][2] + 3,
    )
    await asyncio.gather(holder.start(), other.start())
    chain(net, [holder])
    await within(lambda: sound <= set(user.blocks), 45)
    net.say(
        user.account(sound),
        "| ready:",
        await holder.ready(),
        await other.ready(),
        "| newer blocks:",
        len(set(user.blocks) - set(slots + first)),
        "of",
        len(net.signed) - 39,
    )
    return sound - set(user.blocks)


main(case)
