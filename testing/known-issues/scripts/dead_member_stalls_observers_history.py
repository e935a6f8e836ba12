"""One of four members is dead, and it is not the observer's upstream. A range of slots has `holes`
blocks that nobody has. History on the observer must name those gaps, as on a member.
In the control no member is dead.

Options: how=pause|cut|kill holes=4 old=observer|members (these run $KEELWAY_6c29d806)
"""

import asyncio
import os

from rigs.basics import CONTROL, now, opt, sleep, within
from rigs.chains import chain_to, leaders
from rigs.cluster import main
from rigs.observers import Observer, keyed

OLD = "6c29d806"


async def case(net):
    members = net.members(4)
    leaders(net, 4, 4)
    net.flags = dict(observers=4, owners=1, log_limit="64MiB")
    observer = Observer(net, "observer", upstream=keyed(members[0]), **net.flags)
    observer.flags["identity"] = observer.key.write(observer.folder / "key.json")
    last = Observer(net, "last", upstream=keyed(observer), **net.flags)
    for name, group in (("members", members), ("observer", [observer]), ("observer", [last])):
        await asyncio.gather(
            *(
                n.start(os.environ[f"KEELWAY_{OLD}"] if opt("old", "") == name else None)
                for n in group
            )
        )
        assert all([await within(n.ready, 40) for n in group])
    first = net.tip() + 2
    holes = [first + 2 + 3 * n for n in range(opt("holes", 4))]
    chain_to(net, lambda slot: [] if slot in holes else members, sets=1)
    await net.at(holes[-1] + 5)
    how = None if CONTROL else opt("how", "pause")
    if how == "pause":
        members[3].pause()
    elif how == "cut":
        net.cut(members[3:], members[:3])
    elif how == "kill":
        await members[3].stop()
    await sleep(10)
    bad = False
    for node in (members[1], observer, last):
        began = now()
        code, lines, err = await node.command("history", first, holes[-1] + 2, patience=80)
        gaps = [it for it in lines if it["event"] == "gap"]
        net.say(
            node,
            f"history: exit {code} after {now() - began:.0f} s, "
            f"{len(lines) - len(gaps)} blocks, {len(gaps)} gaps",
            err[-200:],
        )
        bad |= len(gaps) != len(holes)
        began = now()
        code, _, err = await node.command("fetch", first, "ab" * 32, patience=40)
        net.say(node, f"fetch of a made-up id: exit {code} after {now() - began:.0f} s", err[-200:])
    return bad


main(case)
