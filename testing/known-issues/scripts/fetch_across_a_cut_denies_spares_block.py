"""Only a member's spare holds an old block. The member is cut off (or paused) for a while. A call
for the block begins every 0.5 s, from the start of the fault until 4 s after its end.

Exit 1 if one that ends after the fault says `not_found`, or passes over the slot.
  how=cut|pause|restart  secs=8  call=fetch|history  at=member|peer|observer  control=1 (no fault)
"""

import asyncio

from rigs.basics import CONTROL, now, opt, sleep, until
from rigs.blocks import flat
from rigs.chains import TINY, chain, leaders
from rigs.cluster import Node, main
from rigs.observers import Observer, keyed


async def case(net):
    primary, peer, _ = members = net.members(3)
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="32MiB")
    spare = Node(net, "spare", primary=primary.key.text)
    primary.flags |= dict(spares=spare.key.text, observers=4)
    await spare.start()
    block = net.block(net.tip() - 140, **TINY)
    assert await spare.submit(flat(block))
    await net.at(block.slot + 155)
    await net.start(members)
    await until(spare.ready, 30)
    chain(net, members)
    at, name, how = opt("at", "member"), opt("call", "fetch"), opt("how", "cut")
    asker = peer if at == "peer" else primary
    if at == "observer":
        asker = Observer(net, "observer", upstream=[keyed(primary)], **net.flags)
        await net.start([asker])

    async def ask(delay=0):
        await sleep(delay)
        began, last = now(), block.id if name == "fetch" else block.slot
        code, lines, said = await asker.command(name, block.slot, last, patience=40)
        if any(it.get("sha256") == block.sha for it in lines):
            return "given", began, now()
        is_denied = code == 0 or lines or "was found" in said
        return "DENIED" if is_denied else "hung" if code is None else "refused", began, now()

    await sleep(4)
    assert (await ask())[0] == "given"
    faults, secs = 0, opt("secs", 8.0)
    for _ in range(opt("rounds", 3)):
        calls = asyncio.gather(*(ask(it / 2) for it in range(int(2 * secs) + 8)))
        if CONTROL:
            await sleep(secs)
        elif how == "cut":
            net.cut([primary], [*members[1:], spare])
            await sleep(secs)
            net.heal()
        elif how == "pause":
            primary.pause()
            await sleep(secs)
            primary.resume()
        else:
            await primary.stop()
            await sleep(secs)
            await primary.start()
        over = now()
        ends = await calls
        denied = [(round(b - over, 1), round(e - over, 1)) for it, b, e in ends if it == "DENIED"]
        net.say("".join(it[0][0] for it in ends), "denials (began, ended; 0 = fault over):", denied)
        faults += any(end >= 0 for _, end in denied)
        await sleep(5)
    return faults


main(case)
