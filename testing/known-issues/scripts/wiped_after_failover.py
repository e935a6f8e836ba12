"""Four members, and a spare that names its primary as its entrypoint. The primary dies.
how=wipe: the spare takes over, its config gets the member's key as docs/moving.md says, and it
later loses its data folder. The other members know its address and keep calling it.
how=force: the spare is first started after the primary's death, and takes over by `set-identity
--force`, as docs/moving.md says. Nobody knows its address, so it also names another member, as
the manual says. That one is out of reach at first, and meanwhile the spare must not say `member`.
Exit 1 if it is not ready and delivering 40 s later. In the control it reaches another member
as its entrypoint from the start.

Options: how=wipe|force
"""

from rigs.api import field
from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import User, main
from rigs.commands import report
from rigs.joining import Epochs, cluster, member


async def case(net):
    how = opt("how", "wipe")
    *others, primary = nodes = cluster(net, 4)
    stakes = {n.key: 10 for n in nodes}
    spare = member(net, "spare", primary, primary=primary.key.text)
    primary.flags["spares"] = spare.key.text
    Epochs(net, 1000, lambda _: stakes)
    await net.start(nodes + [spare] * (how == "wipe"))
    net.lead(others)
    await primary.stop()
    if CONTROL:
        spare.flags["entrypoint"] = f"{others[0].host}:8002"
    if how == "wipe":
        assert await spare.set_identity(primary.key)
        spare.flags["identity"] = primary.flags["identity"]
        await sleep(5)
        await spare.stop()
        spare.wipe()
        assert await spare.start()
    else:
        spare.flags["entrypoint"] = [f"{it.host}:8002" for it in (primary, others[0])]
        if not CONTROL:
            net.cut([spare], others)
        assert await spare.start()
        await sleep(2)
        assert await spare.call("SetIdentity", field(1, primary.key.seed) + b"\x10\x01", 10)
        if not CONTROL and await spare.role() == "member":
            net.say("it says `member`, though no peer has heard of it")
            return True
        net.heal()
    user = User(spare, "--live")
    works = await within(lambda: user.blocks, 40)
    it = await report(spare)
    net.say(
        "ready",
        it["ready"],
        "role",
        it["member"]["role"],
        "knows",
        it["peers"]["listed"],
        "members; logged",
        it["blocks"],
        "blocks, delivered",
        len(user.blocks),
        "|",
        it["not_ready_reason"],
    )
    return not works


main(case)
