"""One of three members has a wrong schedule, and delivers a stranger's block. It is stopped to
correct that, and its consumer moves to a member that has always had the true block.

Exit 1 if the consumer is never told of the true block. control=1 has it stay on its node.
"""

import signal

from rigs.basics import opt, until, within
from rigs.blocks import Block, Key
from rigs.chains import TINY, leaders, send
from rigs.cluster import Consumer, main
from rigs.commands import said


async def case(net):
    stranger, wrong = Key("stranger"), net.folder / "wrong.json"
    net.flags = dict(log_limit="64MiB")
    net.schedule(lambda _: stranger)
    (net.folder / "schedule.json").rename(wrong)
    leaders(net)
    misled, *others = net.members(3)
    misled.flags["schedule"] = wrong
    # Its peers contradict it, so it serves consumers but is not ready.
    assert await misled.start()
    await net.start(others)
    await until(lambda: said(misled, "caught up with peers"), 30)
    consumer, slot = Consumer(misled), net.tip()
    send(net, Block(stranger, slot, None, **TINY), [misled])
    true = net.block(slot, **TINY)
    send(net, true, others)
    await until(lambda: slot in consumer.blocks, 10)
    await misled.stop(signal.SIGTERM)
    if not opt("control", 0):
        await consumer.move(others[0])
    del misled.flags["schedule"]
    await net.start([misled])
    return not await within(lambda: consumer.blocks[slot]["id"] == true.id, 10)


main(case)
