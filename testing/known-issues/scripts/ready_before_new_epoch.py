"""An observer is stopped. Its upstream is given the next epoch's schedule, and the chain goes on
into that epoch. The observer starts again.
Once it serves, it must have the upstream's blocks, and History and fetch must not deny them.
control=1: the upstream had that schedule before the observer stopped.
"""

import asyncio
import signal

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import main, write_leaders
from rigs.commands import for_people
from rigs.observers import Observer, keyed


async def case(net):
    members = net.members(3)
    net.schedule(lambda s: members[s // 4 % 3].key)
    border, folder = net.tip() + 45, net.folder / "schedules"
    folder.mkdir()
    net.flags = dict(observers=4, schedule=folder)
    write_leaders(folder / "a.json", {s: k for s, k in net.leader.items() if s < border})
    next_epoch = write_leaders(
        net.folder / "b.json", {s: members[s // 4 % 3].key for s in range(border, 432_000)}
    )

    def add_next():
        return next_epoch.exists() and next_epoch.rename(folder / "b.json")

    if CONTROL:
        add_next()
    await net.start(members)
    net.lead(members, sets=2, k=8)
    observer = Observer(net, "observer", upstream=keyed(members[0]))
    await net.start([observer])
    await sleep(3)
    await observer.stop(signal.SIGTERM)
    add_next()
    for member in members:
        assert (await for_people(member, "reload"))[0] == 0
    assert net.tip() < border
    await net.at(border + opt("slots", 20))
    last = net.tip() - 3
    if opt("link", "5mbit") != "none":
        net.throttle([observer], opt("link", "5mbit"))
    await observer.start(wait=0)
    asked = net.signed[border + 2]

    async def history():
        while True:
            code, lines, err = await observer.command("history", border, last)
            if lines:
                return lines

    async def fetch():
        while True:
            code, lines, err = await observer.command(
                "fetch", asked.slot, asked.id, "--out", observer.folder / "block"
            )
            if code == 0 or "unscheduled" in err or "was found" in err:
                return code, err

    lines, (code, err) = await asyncio.wait_for(asyncio.gather(history(), fetch()), 60)
    net.say(
        "history:",
        [line for line in lines if line["event"] == "gap"],
        sum(line["event"] == "block" for line in lines),
        "blocks; fetch:",
        code,
        err,
    )
    print((observer.folder / "log").read_text()[-400:])
    return code or any(line["event"] == "gap" for line in lines)


main(case)
