"""An observer names one upstream with its key. That node restarts, beside a relative that feeds no
observers. The upstream then runs and feeds at its old address as before.

  how=spare   the upstream is a member's spare, and the member feeds nobody
  how=full    the same, but the member has the same settings, and its places are taken
  how=twin    the upstream is a member, and a second node with its key stands by
  how=back    the upstream is a member that fails over to its spare for a restart, and back

Exit 1 if the observer lacks the later blocks, also after its own restart.
Control: the upstream goes on running.
"""

import signal

from rigs.basics import CONTROL, opt, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, Node, main
from rigs.commands import has_role, warnings


def observer_of(node):
    named = f"{node.key.text}@{node.host}:8002"
    return Node(node.net, f"of-{node}", upstream=named, schedule=None, peers=None, identity=None)


async def case(net):
    how = opt("how", "spare")
    net.flags |= dict(owners=1, log_limit="64MiB")
    leaders(net)
    member, *_ = members = net.members(3)
    if how == "twin":
        second = Node(net, "twin", member.key)
    else:
        second = Node(net, "spare", primary=member.key.text)
        member.flags["spares"] = second.key.text
    upstream = second if how in ("spare", "full") else member
    upstream.flags["observers"] = 1
    if how == "full":
        member.flags["observers"] = 1
    await net.start(members)
    await net.start([second])
    observer = observer_of(upstream)
    await net.start([observer, *([observer_of(member)] if how == "full" else [])])
    user = Consumer(observer)
    chain(net, members + [second])
    assert await within(lambda: len(user.blocks) >= 8, 15), "the observer gets no blocks"

    if not CONTROL:
        if how == "back":
            assert await second.set_identity(member.key)
        await upstream.stop(signal.SIGTERM)
        await sleep(opt("down", 3.0))
        await net.start([upstream])
        if how == "back":
            assert await member.set_identity(member.key)
        assert await within(lambda: has_role(member, "member"), 10) or how == "twin"
    net.say("roles:", await member.role(), await second.role())

    async def is_fed():
        await sleep(2)
        slot = max(net.signed)
        has_it = await within(lambda: slot in user.blocks, opt("wait", 20))
        status = (await observer.command("status"))[1][0]
        net.say(user.account([s for s in net.signed if s <= slot]), "| ready:", status["ready"])
        net.say("  named", upstream.host, [it["detail"] for it in await warnings(observer)])
        return has_it

    if await is_fed():
        return False
    await observer.stop(signal.SIGTERM)
    await observer.start()
    await is_fed()
    return True


main(case)
