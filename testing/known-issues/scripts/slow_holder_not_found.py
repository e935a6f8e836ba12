"""An observer's upstream lacks an old block of 190 kB. The other members hold it, and send at
256 kbit/s. The upstream can fetch it in seconds.
The observer tries five times. It must get the block, and never be told that it was not found.
control=1: they send at full speed.
"""

from rigs.basics import CONTROL, now, opt, sleep
from rigs.chains import leaders
from rigs.cluster import main
from rigs.observers import Observer, feed, keyed


async def case(net):
    members = net.members(2)
    leaders(net, 4, 4)
    window = dict(window_behind=20)
    net.flags = dict(observers=4) | window
    upstream, holder = members
    await net.start(members)
    await upstream.stop()
    upstream.wipe()
    block = net.block(net.tip() + 1, sets=6, k=32)
    for one in block.sets:
        net.send(one.fragments, [holder])
        await sleep(0.02)
    await net.at(block.slot)
    feed(net, members, sets=1, k=1)
    await sleep(14)
    await net.start([upstream])
    observer = Observer(net, "observer", upstream=keyed(upstream), **window)
    await net.start([observer])
    if not CONTROL:
        net.throttle([holder], opt("rate", "256kbit"), "src")

    async def fetch(node):
        began = now()
        code, _, err = await node.command("fetch", block.slot, block.id)
        net.say(f"{node}: exit {code} after {now() - began:.1f} s", err)
        await sleep(3)
        return code, err

    assert (await fetch(upstream))[0] == 0, "the upstream could not fetch it"
    answers = [await fetch(observer)]
    while answers[-1][0] and len(answers) < 5:
        answers.append(await fetch(observer))
    return answers[-1][0] or any("was found" in err for _, err in answers)


main(case)
