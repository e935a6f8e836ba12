"""An observer that is running when its upstream moves must follow it.

  how=restart   the primary dies, the observer restarts, and only then the spare takes over
  how=observer  the upstream is itself an observer, and moves to a new address
  how=list      a listed member moves, and the other members feed no observers, as by default
control=1: no restart; the upstream comes back at its old address; all members feed.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.chains import leaders
from rigs.cluster import Node, User, main
from rigs.observers import Observer, account, feed, keyed, lacking, show

HOW = opt("how", "restart")


async def case(net):
    members, small = net.members(4), dict(owners=1, log_limit="256MiB")
    leaders(net, 5)
    net.flags = small | dict(observers=4 if CONTROL or HOW != "list" else None)
    upstream = members[0]
    upstream.flags["observers"] = 4
    if HOW == "restart":
        spare = Node(net, "spare", primary=upstream.key.text)
        upstream.flags["spares"] = spare.key.text
    await net.start(net.nodes)
    feed(net, members[1:])
    if HOW == "observer":
        upstream = Observer(net, "first", upstream=keyed(members[0]), observers=4, **small)
        upstream.flags["identity"] = upstream.key.write(upstream.folder / "key.json")
        await net.start([upstream])
    observer = Observer(net, "observer", upstream=keyed(upstream), **small)
    await net.start([observer])
    user = User(observer, "--from-slot", net.tip() + 1)
    await until(lambda: len(user.blocks) > 8, 20)

    await upstream.stop()
    if HOW == "restart":
        if not CONTROL:
            await observer.stop(signal.SIGTERM)
            assert await observer.start()
        assert await spare.set_identity(upstream.key)
        upstream = spare
    else:
        if HOW == "list" or not CONTROL:
            upstream.host = net.new_address()
        await net.start([upstream])
    first = net.tip() + 1
    witness = User(upstream, "--from-slot", first)
    await until(lambda: first + 10 in witness.blocks, 30)
    holds = await within(lambda: not lacking(net, user, first, first + 10), opt("wait", 45))
    net.say(account(net, user, first, net.tip() - 3))
    await show(observer)
    return not holds


main(case)
