"""An embedded node must not trim its host's whole heap, which would make ranges late.

The host has `mib=` of cache, half of it evicted, and grows by `growth=` MiB a second. The load is
light. control=1: `memory-limit` is above the whole process. host=PATH takes a built host.
"""

from pathlib import Path

from rigs.basics import CONTROL, now, opt, sleep, until, within
from rigs.builds import program
from rigs.cluster import main
from rigs.commands import Box
from rigs.readers import Program, Reader

HOST = opt("host", "") or program(Path(__file__).with_suffix(".rs"))


async def case(net):
    node = Box(net, "n", peers=None, log_limit="256MiB", memory_limit="16GiB" if CONTROL else None)
    net.schedule(lambda slot: node.key)
    node.save()
    host = Program(net, "host", HOST, node.toml, opt("mib", 4096), opt("growth", 8))
    assert await within(lambda: host.lines, 120), host.errors()
    await until(node.ready, 20)
    first = net.tip() + 10
    readers = [Reader(node, "follow", "--from-slot", first, *more) for more in ([], ["--early"])]
    sent = {}
    for slot in range(first, first + 40):
        await net.at(slot)
        for one in net.block(slot, sets=8, k=4).sets:
            net.send(one.fragments, [node])
            sent[slot, one.start] = now()
            await sleep(0.04)
    await sleep(4)
    worst = 0
    for reader in readers:
        got = {(e["slot"], e["start"]): e["at"] for e in reader.events if e["event"] == "range"}
        ms = sorted(1000 * (got.get(key, 1e99) - at) for key, at in sent.items())
        p50, p99 = ms[len(ms) // 2], ms[len(ms) * 99 // 100]
        net.say(
            f"{reader.name}: {len(got)} of {len(ms)} ranges, p50 {p50:.1f} ms,",
            f"p99 {p99:.1f} ms, {sum(it > 50 for it in ms)} over 50 ms",
        )
        worst = max(worst, ms[len(ms) * 9 // 10])
    # By the p90, so that a busy machine does not fail the control.
    return worst > 50


main(case)
