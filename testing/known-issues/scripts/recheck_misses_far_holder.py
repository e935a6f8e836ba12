"""A block's only holder is 300 ms of round trip from an upstream, and hangs. A caller asks
the observer for that block, and gives up. The holder is restarted and ready, and a new caller asks.

Exit 1 if that one gets `not_found`. In the control there is no first call.
Options: delay=0.15 (each way) first=6.0 (until the caller gives up) hang=10 (seconds)
"""

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import Block, flat
from rigs.chains import TINY, chain, leaders
from rigs.cluster import main
from rigs.mock_peer import far
from rigs.observers import Observer, keyed


async def case(net):
    upstream, holder, *_ = members = net.members(4)
    leaders(net, 4)
    net.flags = dict(observers=4, window_behind=20, owners=1, log_limit="64MiB")
    holder.flags = dict(window_behind=400)
    await far(upstream, [holder], opt("delay", 0.15))
    proxy = f"127.0.0.{net.addresses}"
    holder.flags["advertise"] = f"{proxy}:8002"
    await net.start(members)
    chain(net, members)
    observer = Observer(net, "observer", upstream=keyed(upstream), **net.flags)
    await net.start([observer])
    block = Block(net.leader[slot := net.tip() - 200], slot, None, **TINY)
    assert await holder.submit(flat(block))

    async def is_held():
        return (await holder.command("fetch", slot, block.id))[0] == 0

    await until(is_held, 10)
    holder.pause()
    ends_at = now() + opt("hang", 10)
    if not CONTROL:
        first = await observer.command("fetch", slot, block.id, patience=opt("first", 6.0))
        net.say("the first call:", first)
    await sleep(ends_at - now())
    await holder.stop()
    await net.start([holder])
    began = now()
    code, _, said = await observer.command("fetch", slot, block.id, patience=40)
    net.say(f"exit {code} after {now() - began:.1f} s", said)
    return code != 0


main(case)
