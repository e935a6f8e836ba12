"""The clock of one member of four jumps 90 s ahead, so it refuses every block of the chain.

Exit 1 if it stays ready while `status` fails with `wrong_clock`, or if `submit --next` then leads a
slot that is still to come. seconds=N sets the jump. With control=1 the clock stays right.
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import User, light, main
from rigs.commands import report
from rigs.overrides import run_as, shift


async def case(net):
    light(net)
    nodes = net.members(4)
    fast, others = nodes[0], nodes[1:]
    net.schedule(lambda slot: nodes[slot % 4].key)
    run_as(fast, clock=True)
    await net.start(nodes)
    user = User(fast, "--live")
    net.lead(others, sets=1, k=4)
    await until(lambda: len(user.blocks) > 3, 30)
    shift(fast, 0 if CONTROL else opt("seconds", 90))

    async def is_ready_though_it_knows():
        status = await report(fast)
        failures = [it["name"] for it in status["findings"] if it["level"] == "fail"]
        return status["ready"] and "wrong_clock" in failures

    # A node that turns unready may take a moment to do so.
    await net.at(net.tip() + 25)
    knows = await within(is_ready_though_it_knows, 5)
    net.say("ready, with FAIL wrong clock:", knows)
    (block := net.folder / "block").write_text("bytes")
    words = "submit", block, "--next", "--identity", fast.folder / "key.json"
    _, lines, _ = await fast.command(*words, patience=10)
    early = [it["slot"] for it in lines if it["slot"] > net.tip() + 1]
    net.say("slots led before their time:", early)
    return knows or early


main(case)
