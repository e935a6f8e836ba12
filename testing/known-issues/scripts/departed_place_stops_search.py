"""As observer_never_mends_gap.py, with a log that has filled once. Somebody ran `keelway tail`
from the oldest event and stopped it at once. Exit 1 if the hole is open 60 s after its gap. The
control has no such call.
"""

import asyncio
import subprocess

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import Consumer, main
from rigs.commands import for_people
from rigs.observers import Observer, keyed


async def case(net):
    window = opt("window", 25)
    small = dict(owners=1, log_limit="128MiB", window_behind=window)
    net.flags = small | dict(observers=4)
    upstream, *others = members = net.members(4)
    net.schedule(lambda slot: others[slot % 3].key)
    await net.start(members)
    node = Observer(
        net, "observer", upstream=keyed(upstream), **small | dict(log_limit=opt("limit", "32MiB"))
    )
    await net.start([node])
    tail = Consumer(node)
    oldest = min((node.data / "log").glob("*.segment"))
    while oldest.exists() and opt("fill", 1):
        await net.at(slot := net.tip() + 1)
        for one in net.block(slot, sets=20, k=32).sets:
            await others[0].submit(one.fragments)
    net.lead(others, sets=1, k=4)
    await net.at(net.tip() + 5)
    await until(lambda: len(tail.blocks) > 10, 60)
    await upstream.stop()
    upstream.wipe()
    await net.at(net.tip() + window + 20)
    await net.start([upstream])
    if not CONTROL and opt("fill", 1):
        peek = await asyncio.create_subprocess_exec(
            net.binary,
            "tail",
            "--json",
            "--data-dir",
            node.data,
            stdout=subprocess.PIPE,
            limit=1 << 22,
        )
        net.say((await peek.stdout.readline())[:100])
        peek.kill()
    owed = {slot for slot in net.signed if slot >= min(tail.blocks)}
    await until(lambda: owed <= set(tail.blocks) | tail.gaps(), 150)
    await within(lambda: owed <= set(tail.blocks), opt("patience", 60))
    net.say(tail.account(owed))
    print(*(it for it in (await for_people(node, "status"))[1].splitlines() if "FAIL" in it))
    lacking = owed - set(tail.blocks)
    for slot in lacking:
        assert (await node.command("fetch", slot, net.signed[slot].id))[0] == 0
    return lacking


main(case)
