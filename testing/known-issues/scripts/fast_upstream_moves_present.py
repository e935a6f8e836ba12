"""An observer names two members with their keys. The first is right. The second's clock is 45 s
fast.
`follow --live` on the observer must give the blocks that it logs from then on.
new=1 jump=600: the clock is 10 minutes fast, that member says that it is not ready, and it
answers a new observer first.
control=1: both clocks are right.
"""

import asyncio
import json
import subprocess

from rigs.basics import CONTROL, opt, sleep, spans, within
from rigs.cluster import User, main
from rigs.observers import Observer, afar, keyed, lacking, show
from rigs.overrides import run_as, shift


async def case(net):
    members = net.members(4)
    net.schedule(lambda s: members[1 + s // 4 % 3].key)
    net.flags = dict(observers=4)
    fast, right = members[:2]
    run_as(fast, clock=True)
    await net.start(members)
    net.lead(members, sets=2, k=8)
    observer = Observer(
        net, "observer", upstream=[f"{right.key.text}@{await afar(right, 0.03)}", keyed(fast)]
    )
    if not opt("new", 0):
        await net.start([observer])
        await sleep(5)
    shift(fast, 0 if CONTROL else opt("jump", 45))
    await sleep(10)
    out = net.folder / "follow"
    await asyncio.create_subprocess_exec(
        net.binary,
        "follow",
        "--live",
        "--json",
        "--data-dir",
        observer.data,
        stdout=out.open("w"),
        stderr=subprocess.DEVNULL,
    )
    if opt("new", 0):
        await net.start([observer])
    first = net.tip() + 20
    user = User(observer, "--from-slot", first)
    last = first + 40
    await net.at(last + 3)
    assert await within(lambda: not lacking(net, user, first, last), 10), (
        "the observer lacks blocks"
    )

    def events():
        return [json.loads(line) for line in out.read_text().splitlines() if line.endswith("}")]

    def missed():
        return {s for s in net.signed if first <= s <= last} - {
            e["slot"] for e in events() if e["event"] == "block"
        }

    await within(lambda: not missed(), 30)
    net.say(
        f"follow --live never gave {spans(missed())}; its first event is of slot",
        next((e.get("slot") for e in events()), None),
    )
    await show(observer, ("upstream", "chain", "fail", "warn"))
    return missed()


main(case)
