"""Only a member's spare holds an old block, as a former primary does. The spare runs throughout.
The member is away for a while. Once it is back and ready, it is asked for that block.

Exit 1 if it says `not_found`, or History passes over the slot. A delay or a refusal is right.
  how=restart|cut|pause    secs=8    call=history|fetch    at=member|peer    rounds=3
  old=1 (the peer runs the last release)    control=1 (the member stays)
"""

import signal

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import flat
from rigs.builds import LAST_RELEASE, release
from rigs.chains import TINY, chain, leaders
from rigs.cluster import Node, main


async def go_away(net, node):
    how, secs = opt("how", "restart"), opt("secs", 8.0)
    if how == "restart":
        await node.stop(signal.SIGTERM)
        await sleep(secs)
        await node.start()
    elif how == "cut":
        net.cut([node], [it for it in net.nodes if it is not node])
        await sleep(secs)
        net.heal()
    else:
        node.pause()
        await sleep(secs)
        node.resume()


async def case(net):
    primary, peer, _ = members = net.members(3)
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="32MiB")
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    await spare.start()
    block = net.block(net.tip() - 140, **TINY)
    assert await spare.submit(flat(block))
    await net.at(block.slot + 155)
    await peer.start(release(LAST_RELEASE) if opt("old", 0) else None)
    await net.start([it for it in members if it is not peer])
    await until(peer.ready, 30)
    await until(spare.ready, 30)
    chain(net, members)
    asker, name = peer if opt("at", "") == "peer" else primary, opt("call", "history")
    denials = []

    async def is_given():
        last = block.id if name == "fetch" else block.slot
        code, lines, said = await asker.command(name, block.slot, last)
        if any(it.get("sha256") == block.sha for it in lines):
            return True
        if code == 0 or lines or "was found" in said:
            denials.append((code, lines, said))
        return False

    await until(is_given, 30)
    faults = 0
    for _ in range(opt("rounds", 3)):
        await (sleep(opt("secs", 8.0)) if CONTROL else go_away(net, primary))
        await until(primary.ready, 30)
        denials.clear()
        began = now()
        await until(is_given, 60)
        net.say(f"given after {now() - began:.1f} s and {len(denials)} denials", denials[:1])
        faults += bool(denials)
    return faults


main(case)
