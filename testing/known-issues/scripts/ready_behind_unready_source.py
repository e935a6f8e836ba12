"""A member and its observer (who=spare: its spare) restart together after an outage. The member is
catching up at the first poll, since its peers are out of reach for 3 s. The link to the
observer or spare has `rate`.
Exit 1 if that one says ready while it lacks a quarter of the window. control=1: it starts once
the member is ready.
takeover=1: the member never catches up, and dies. Exit 1 if the spare takes over unforced, and
is ready without the window.
"""

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.cluster import Node, main
from rigs.commands import report
from rigs.observers import Observer, keyed


async def case(net):
    net.flags |= dict(owners=1, log_limit="256MiB")
    *others, source = nodes = net.members(4)
    net.schedule(lambda slot: others[slot // 2 % 3].key)
    if opt("who", "observer") == "spare":
        node = Node(net, "spare", primary=source.key.text)
        source.flags["spares"] = node.key.text
    else:
        node = Observer(net, "observer", upstream=keyed(source), **net.flags)
        source.flags["observers"] = 4
    await net.start(nodes + [node])
    await source.stop()
    await node.stop()
    leading = net.lead(others, sets=6, k=16)
    await sleep(16)
    leading.cancel()
    net.throttle([node], opt("rate", "4mbit"))
    net.cut([source], others)
    await source.start()
    if not CONTROL:
        await node.start()
    await sleep(3)
    if opt("takeover", 0):
        await source.stop()
        if CONTROL:
            await node.start()
        if not await node.set_identity(source.key):
            return net.say("set-identity is refused")
    else:
        net.heal()
        await until(source.ready, 30)
        if CONTROL:
            await node.start()
    await until(node.ready, 60)
    at, status = now(), await report(node)
    net.say(
        f"ready with {status['blocks']} of the window's {len(net.signed)} blocks; to fill:",
        status["peers"]["slots_to_fill"],
    )

    async def has_all():
        return (await report(node))["blocks"] >= len(net.signed) - 1

    net.say("has all:", await within(has_all, 40), f"{now() - at:.1f} s later")
    return status["blocks"] < 0.75 * len(net.signed)


main(case)
