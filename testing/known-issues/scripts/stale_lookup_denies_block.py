"""One member hangs. An observer is asked for a block that nobody has yet, and the caller gives up.
A sound member then gets the block. Seconds later the observer is asked again.

Exit 1 if it says `not_found`. In the control there is no first call.
Options: first=6 (seconds until the caller gives up) wait=8
"""

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import Block, flat
from rigs.chains import TINY, chain, leaders
from rigs.cluster import main
from rigs.observers import Observer, keyed


async def case(net):
    upstream, holder, _, hung = members = net.members(4)
    leaders(net, 4)
    net.flags = dict(observers=4, window_behind=20, owners=1, log_limit="64MiB")
    holder.flags = dict(window_behind=400)
    await net.start(members)
    chain(net, members)
    observer = Observer(net, "observer", upstream=keyed(upstream), **net.flags)
    await net.start([observer])
    block = Block(net.leader[slot := net.tip() - 200], slot, None, **TINY)
    hung.pause()
    if not CONTROL:
        first = await observer.command("fetch", slot, block.id, patience=opt("first", 6))
        net.say("the first call:", first)
    assert await holder.submit(flat(block))

    async def is_held():
        return (await holder.command("fetch", slot, block.id))[0] == 0

    await sleep(0.5)
    await until(is_held, 5)
    net.say("a member has the block")
    await sleep(opt("wait", 8))
    began = now()
    code, _, said = await observer.command("fetch", slot, block.id, patience=40)
    net.say(f"exit {code} after {now() - began:.1f} s", said)
    return code != 0


main(case)
