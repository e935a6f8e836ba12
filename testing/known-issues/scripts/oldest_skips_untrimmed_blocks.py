"""A log of 64 MiB that has never trimmed is filled block by block. After each, a new consumer
starts at the oldest, and must get every block that a start from the first slot gets.
Control: stop at three quarters of the limit.
"""

from rigs.api import Stock
from rigs.basics import opt, spans, until
from rigs.blocks import Key
from rigs.cluster import Node, main

LIMIT_MIB = 64


async def read_through(node, start, slot):
    consumer = Stock(node, start)
    await until(lambda: slot in consumer.slots("block") or consumer.error, 5)
    is_refused = consumer.error is not None
    consumer.close()
    return None if is_refused else consumer


async def case(net):
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda slot: keys[slot % 4])
    node = Node(net, "n", log_limit=f"{LIMIT_MIB}MiB")
    await net.start([node])
    first = net.tip() - 100
    await node.set_root(first - 1)
    for slot in range(first, first + 116):
        for one in net.block(slot, sets=LIMIT_MIB, k=16).sets:
            assert await node.submit(one.fragments)
        size = sum(file.stat().st_blocks * 512 for file in (node.data / "log").iterdir())
        share = size / (LIMIT_MIB << 20)
        if share < 0.7:
            continue
        oldest = await read_through(node, "oldest", slot)
        from_first = await read_through(node, first, slot)
        if not oldest or not from_first or (opt("control", 0) and share > 0.75):
            return False
        if skipped := from_first.slots("block") - oldest.ended():
            net.say(f"at {size >> 20} MiB, oldest leaves out {spans(skipped)}")
            return True
    return False


main(case)
