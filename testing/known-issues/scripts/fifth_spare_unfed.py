"""A primary names five spares, and all five follow it with every port open. It is right to feed all
five, to refuse the setting and say why, or to name the true cause.

Exit 1 if a spare gets its blocks only at the pace of repair, and either `status` blames a firewall
or no warning of `status` or `doctor` speaks of spares. control=1 has four spares.
"""

import asyncio
import json
import statistics

from rigs.basics import CONTROL, sleep, until
from rigs.cluster import Node, User, main
from rigs.commands import run, warnings


def median_delay(tail, blocks):
    return statistics.median(
        tail.blocks[it.slot]["at"] - it.made if it.slot in tail.blocks else 99 for it in blocks
    )


async def case(net):
    def speaks_of_spares(text):
        return "spare" in text.replace(str(net.folder), "")

    net.flags = dict(log_limit="64MiB", owners=1)
    primary, *leaders = members = net.members(4)
    net.schedule(lambda slot: leaders[slot // 4 % 3].key)
    spares = [Node(net, f"s{n}", primary=primary.key.text) for n in range(4 if CONTROL else 5)]
    config = primary.flags["config"] = primary.folder / "keelway.toml"
    config.write_text(f"spares = {json.dumps([it.key.text for it in spares])}\n")
    await asyncio.gather(*(it.start() for it in members))
    if primary.process.poll() is not None:
        refusal = (primary.folder / "log").read_text()
        assert speaks_of_spares(refusal) and not CONTROL, refusal
        return False
    for member in members:
        await until(member.ready, 30)

    net.lead(leaders, sets=2)
    await net.start(spares[:4])
    await sleep(2)
    for spare in spares[4:]:
        assert await spare.start()
        await until(spare.ready, 30)
    tails = [User(spare, "--live") for spare in spares]
    await sleep(4)
    first = net.tip()
    await sleep(12)
    due = [block for slot, block in net.signed.items() if slot >= first]
    await sleep(2)
    delays = {tail.node: median_delay(tail, due) for tail in tails}
    net.say("median ms:", {spare: round(delay * 1000) for spare, delay in delays.items()})
    least = min(delays.values())
    assert least < 0.2
    unfed = [spare for spare, delay in delays.items() if delay > least + 0.1]
    if len(unfed) != 1:
        return unfed

    said = [json.dumps(it) for it in await warnings(unfed[0]) + await warnings(primary)]
    net.say(*said)
    doctor = run(net.binary, "doctor", *primary.process.args[2:]).stdout.splitlines()
    assert doctor
    told = said + [line for line in doctor if line.startswith(("WARN", "FAIL"))]
    return any("firewall" in it for it in said) or not any(map(speaks_of_spares, told))


main(case)
