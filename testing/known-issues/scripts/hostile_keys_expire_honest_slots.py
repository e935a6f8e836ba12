"""A lone node has 16 seats at 50 ms. Four are hostile, and change keys every 32 rounds. In one
burst they send the first set of each of their slots in the window. An honest block takes 300 ms.

Exit 1 if an honest slot is abandoned. With control=1, each hostile seat stays with one key.
"""

import asyncio

from rigs.basics import CONTROL, sleep, spans, until
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, main
from rigs.rounds import Rounds

SEATS, HOSTILE, TURN, PAST_ROUNDS = 16, 4, 32, 1100
KEYS = [Key(f"leader {n}") for n in range(625)]


def leader(slot):
    round_, seat = divmod(slot, SEATS)
    return KEYS[seat + (0 if CONTROL or seat >= HOSTILE else SEATS + round_ // TURN * HOSTILE)]


async def case(net):
    rounds, later = Rounds(net, SEATS, 50, leader), asyncio.get_running_loop().call_later
    node = Node(net, "n", log_limit="256MiB")
    await net.start([node])
    user, burst_at = Consumer(node, "--live"), rounds.current() + 160
    past = range((burst_at - PAST_ROUNDS) * SEATS, burst_at * SEATS)
    begun = [Block(leader(it), it, None, sets=2, k=1) for it in past if it % SEATS < HOSTILE]
    assert rounds.current() < burst_at - 20, "signing took too long"
    await sleep(0.5)
    for number in range(burst_at - 20, burst_at + 40):
        slots = await rounds.wait_for(number)
        if number == burst_at:
            net.send([it.sets[0].fragments[0] for it in begun], [node])
        for slot in slots[HOSTILE:]:
            first, second = rounds.block(slot, sets=2).sets
            net.send(first.fragments, [node])
            later(0.3, net.send, second.fragments, [node])
    await until(lambda: set(net.signed) <= {*user.blocks, *user.abandoned()}, 10)
    ended = {slot: why for slot, why in user.abandoned().items() if slot in net.signed}
    net.say(f"of {len(net.signed)} honest slots, abandoned: {spans(ended)}", set(ended.values()))
    assert not any(it["event"] == "overload" for it in user.events), "the node was overloaded"
    return ended


main(case)
