"""A member on `--rpc` is down for some epochs. It never asks for the leaders of those in the
middle, so their blocks never come.

Options: down=4 (epochs of 40 slots). control=1: down for two epochs.
"""

import signal

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import Consumer, Node, main
from rigs.commands import report
from rigs.epochs import AgaveRpc, Chain, as_member, stored


async def case(net):
    nodes = [Node(net, f"n{i}") for i in range(4)]
    chain = Chain(net, [n.key for n in nodes], epoch=opt("epoch", 40), slot_s=0.2)
    rpc, away = await AgaveRpc(chain).start(), nodes[-1]
    for n in nodes:
        as_member(n, rpc, nodes[0], slot_ms=200)
    await net.start(nodes)
    await sleep(2)
    consumer, witness = (
        Consumer(n, "--from-slot", chain.tip(), fill=True) for n in (away, nodes[0])
    )
    leading = chain.lead(nodes[:3])
    first = (chain.tip() + 15) // chain.epoch + 1
    await chain.at(first * chain.epoch + chain.epoch // 2)
    await away.stop(signal.SIGTERM)
    await chain.at((first + (2 if CONTROL else opt("down", 4))) * chain.epoch + chain.epoch // 4)
    await away.start()
    owed = list(net.signed)
    await within(lambda: set(owed) <= set(consumer.blocks), opt("wait_s", 90))
    leading.cancel()
    assert set(owed) <= set(witness.blocks), witness.account(owed)
    net.say(
        "epochs that it never stored:",
        sorted(set(stored(nodes[0])) - set(stored(away))),
        "RPC:",
        (await report(away)).get("rpcs"),
    )
    net.say(consumer.account(owed))
    return set(owed) - set(consumer.blocks)


main(case)
