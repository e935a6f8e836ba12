"""A new member lacks the leaders of an old epoch. Its peers hold that epoch's last blocks, of which
the last four are a fork that the next epoch's first leader did not build on.

Exit 1 if History on the new member neither gives those four nor names their slots in a gap, which
says that they were skipped. In the control it has the old epoch's leaders.
"""

from rigs.basics import CONTROL, spans, until
from rigs.cluster import Consumer, main, write_leaders


async def case(net):
    net.flags = dict(window_behind=15, owners=1, log_limit="64MiB")
    *old, new = net.members(4)
    net.schedule(lambda slot: old[slot // 4 % 3].key)
    await net.start(old)
    tail, turn = Consumer(old[0]), (net.tip() + 16) // 4 * 4
    for slot in range(turn - 12, turn + 40):
        await net.at(slot)
        block = net.block(slot, net.signed[turn - 5] if slot == turn else "head", sets=1, k=4)
        assert await old[slot // 4 % 3].submit(block.sets[0].fragments)
    await until(lambda: set(net.signed) <= set(tail.blocks), 20)
    net.lead(old, sets=1, k=4)
    leaders = {slot: key for slot, key in net.leader.items() if CONTROL or slot >= turn}
    new.flags["schedule"] = write_leaders(new.folder / "schedule.json", leaders)
    await net.start([new])
    passed = set()
    for first, last in (turn - 10, turn + 5), (turn - 4, turn - 1):
        code, lines, _ = await new.command("history", first, last)
        assert code == 0 or lines
        given = {it["slot"] for it in lines if it["event"] == "block"}
        gaps = [it for it in lines if it["event"] == "gap"]
        named = {slot for it in gaps for slot in range(it["first_slot"], it["last_slot"] + 1)}
        passed |= set(range(first, last + 1)) - given - named
        net.say(f"history {first} {last}: exit {code}, blocks {spans(given)}, gaps {spans(named)}")
    net.say("held by three peers, but passed over:", spans(passed))
    return passed


main(case)
