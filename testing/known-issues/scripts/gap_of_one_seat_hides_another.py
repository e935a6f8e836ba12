"""A lone node misses 100 rounds of seat 0, and 10 rounds of seat 1 in the middle of those. All are
ancestors of later blocks, so each must end. Control: it misses nothing of seat 1.
"""

from rigs.basics import now, opt, sleep, spans, until, within
from rigs.blocks import Block, Key
from rigs.cluster import Node, User, main

SEATS, ROUND_MS, FIRST_ROUND = 4, 50, 100


async def case(net):
    keys = [Key(f"seat{i}") for i in range(SEATS)]
    net.schedule(lambda slot: keys[slot % SEATS])
    net.genesis_ms = int(1000 * now())
    node = Node(net, "n", proposers=SEATS, slot_ms=ROUND_MS, window_behind=140 * SEATS)
    await net.start([node])
    first, heads = FIRST_ROUND * SEATS, {}
    user = User(node, "--from-slot", first)
    unheard = {0: range(40, 140), 1: range(0) if opt("control", 0) else range(100, 110)}
    missed = {first + it * SEATS + seat for seat, rounds in unheard.items() for it in rounds}
    for slot in range(first, first + 340 * SEATS):
        await sleep(max(0, (net.genesis_ms + slot // SEATS * ROUND_MS) / 1000 - now()))
        seat = slot % SEATS
        heads[seat] = Block(keys[seat], slot, heads.get(seat), sets=1, k=2)
        if slot not in missed:
            net.send(heads[seat].sets[0].fragments, [node])
    await until(lambda: slot in user.blocks and max(missed) in user.gaps(), 20)
    await within(lambda: missed <= user.gaps(), 3)
    print(f"ancestors without an event: {spans(missed - user.gaps())}")
    return missed - user.gaps()


main(case)
