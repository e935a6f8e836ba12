"""Three members with a window of 8 s. One's schedule file names a wrong key for one of four
leaders, so it can't take that leader's blocks. After 40 s it is restarted.
Exit 1 if a slot that it owes has no ending 20 s later, or if it has not caught up `patience`
seconds after the restart. Its peers contradict it, so it must not say that it is ready. In the
control its schedule is right, and nobody gets that leader's blocks.

Options: patience=75
"""

import signal

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.blocks import Key
from rigs.chains import chain_to, leaders
from rigs.cluster import Consumer, main
from rigs.commands import report, said


async def case(net):
    net.flags = dict(window_behind=20, log_limit="64MiB", owners=1)
    keys = leaders(net, 4, 4)
    node, *_ = nodes = net.members(3)
    own = node.flags["schedule"] = node.folder / "schedule.json"
    own.write_text(
        (net.folder / "schedule.json")
        .read_text()
        .replace(keys[0].text, (keys[0] if CONTROL else Key("wrong")).text)
    )

    async def findings():
        return [
            (it["name"], it["detail"])
            for it in (await report(node))["findings"]
            if it["level"] != "ok" and it["name"] != "schedule"
        ]

    def has_caught_up(times):
        return len(said(node, "caught up with peers")) == times

    assert await node.start()
    await net.start(nodes[1:])
    await until(lambda: has_caught_up(1), 30)
    chain_to(net, lambda slot: [] if CONTROL and net.leader[slot] is keys[0] else nodes)
    first = net.tip() + 2
    tail = Consumer(node, "--from-slot", first)
    await sleep(40)
    due = range(first, net.tip() - 50)
    unended = set(due) - set(tail.blocks) - tail.gaps()
    net.say(tail.account(due), await findings())
    await node.stop(signal.SIGTERM)
    await node.start()
    is_back = await within(lambda: has_caught_up(2), opt("patience", 75))
    net.say(f"{now() - node.started:.0f} s after the restart, back: {is_back}", await findings())
    return unended or not is_back or await within(node.ready, 5) != bool(CONTROL)


main(case)
