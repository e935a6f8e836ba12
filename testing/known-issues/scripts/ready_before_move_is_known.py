"""The only holder of an old block has moved with its folder, and runs well. The peer list keeps
its old address, as the manual allows. Another member, which has followed the move, restarts. Its
validator asks for the block until it gets an answer.

Exit 1 if that answer is `not_found`, or History passes over the slot.
  call=history|fetch    rounds=8    control=1 (the holder restarts at its listed address)
"""

import signal

from rigs.basics import CONTROL, now, opt, until
from rigs.blocks import flat
from rigs.chains import TINY, chain, leaders
from rigs.cluster import main


async def case(net):
    holder, asker, *others = members = net.members(5)
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="32MiB")
    await holder.start()
    block = net.block(net.tip() - 140, **TINY)
    assert await holder.submit(flat(block))
    await net.at(block.slot + 155)
    await net.start([asker, *others])
    chain(net, members)
    await holder.stop(signal.SIGTERM)
    holder.host = holder.host if CONTROL else net.new_address()
    await net.start([holder])
    name, denials = opt("call", "history"), []

    async def is_given():
        last = block.id if name == "fetch" else block.slot
        code, lines, said = await asker.command(name, block.slot, last)
        if any(it.get("sha256") == block.sha for it in lines):
            return True
        if code == 0 or lines or "was found" in said:
            denials.append((code, [it.get("reason") for it in lines], said))
        return False

    await until(is_given, 30)
    faults = 0
    for _ in range(opt("rounds", 8)):
        await net.at(net.tip() + 5)
        await asker.stop(signal.SIGTERM)
        await asker.start(wait=0)
        denials.clear()
        await until(is_given, 60)
        took = now() - asker.started
        net.say(f"given {took:.1f} s after the start, and {len(denials)} denials", denials[:1])
        faults += bool(denials)
    return faults


main(case)
