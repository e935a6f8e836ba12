"""An observer loses the member that feeds it, and its only other upstream is not ready.

  other=observer       the other is an observer that it feeds in turn
  other=found          the same, by `entrypoint` and `observers`, as the manual advises
  other=spare          the other is that member's spare, which passes
  how=kill|cut|pause   how the member is lost

Exit 1 if 15 s later it says that it is ready, denies a block that the cluster holds, or keeps a
client that could fail over to a member. With control=1 it has no other upstream.
"""

import asyncio
import collections

from rigs.basics import CONTROL, opt, sleep, spans, within
from rigs.cluster import Node, main
from rigs.records import Recorder


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB")
    members, how, other = net.members(4), opt("how", "kill"), opt("other", "observer")
    upstream, *rest = members
    net.schedule(lambda slot: rest[slot // 2 % 3].key)
    upstream.flags["observers"] = 4
    observer = Node(net, "o0", peers=None, observers=4)
    second = Node(net, "second", observers=4)
    sources = {observer: [upstream, second]}
    if other == "spare":
        second.flags["primary"], upstream.flags["spares"] = upstream.key.text, second.key.text
    else:
        second.flags["peers"], sources[second] = None, [upstream, observer]
    for node, theirs in sources.items():
        if other == "found" and not CONTROL:
            node.flags |= dict(identity=None, entrypoint=f"{upstream.host}:8002")
        else:
            theirs = theirs[: 1 if CONTROL else 2]
            node.flags["upstream"] = [f"{n.key.text}@{n.host}:8002" for n in theirs]
    await net.start(net.nodes)
    net.lead(rest, sets=1, k=4)

    async def are_linked():
        views = [(await it.command("status"))[1][0] for it in sources]
        fed = [[up for up in view["upstreams"] if not up["trouble"]] for view in views]
        return all(len(it) == (1 if CONTROL else 2) for it in fed)

    assert await within(are_linked, 30), "it lacks an upstream"
    net.versions = collections.defaultdict(list)
    user = Recorder(net, "user", [observer, rest[0]], "follow")
    await sleep(5)
    if how == "cut":
        net.cut([observer, second], members)
    elif how == "pause":
        upstream.pause()
    else:
        await upstream.stop()
    first = net.tip() + 2
    await sleep(15)
    held = [net.signed[slot] for slot in range(first, first + 10)]
    assert (await rest[0].command("fetch", held[0].slot, held[0].id))[0] == 0
    ready = await observer.ready()
    lacking = [it.slot for it in held if not user.has(it)]
    net.say("ready:", ready, "; the client with two nodes lacks", spans(lacking))
    (_, _, error), (_, lines, why) = await asyncio.gather(
        observer.command("fetch", held[0].slot, held[0].id),
        observer.command("history", first, first + 9),
    )
    gaps = [(e["first_slot"], e["last_slot"], e["reason"]) for e in lines if "first_slot" in e]
    net.say("fetch:", error, "; History's gaps:", gaps, why)
    net.say("ready:", await observer.ready(), "; the other upstream:", await second.ready())
    return ready or lacking or gaps or "was found" in error


main(case)
