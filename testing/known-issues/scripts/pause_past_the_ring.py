"""A node is paused for 1.4 s beside 50,000 packets a second, most of them forged. They fill its
ring and go on into its sockets, which drop none.

Exit 1 if an honest block is lost in any of the runs. With control=1, the node is not paused.
With packets=110000 resume=60000, the traffic goes on after the pause.
"""

import random
import socket
import time

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, main
from rigs.network import metrics

SLOTS, PACKETS, RATE = range(10, 22), opt("packets", 70_000), 50_000


def traffic(key, rng):
    """Each set gets only just enough, and its fragments come far apart."""
    blocks = [Block(key, slot, None, sets=64, k=4, rng=rng) for slot in SLOTS]
    honest = [it for block in blocks for one in block.sets for it in one.fragments[4:]]
    forgeries = PACKETS - len(honest)
    packets = honest + [
        rng.randbytes(63) + b"\0" + it[64:] for it in rng.choices(honest, k=forgeries)
    ]
    rng.shuffle(packets)
    return packets


async def outcomes(node):
    counts = (await metrics(node)).items()
    return {k.split('"')[1]: int(v) for k, v in counts if k.startswith("packets_total") and v}


async def loses_blocks(net, node, packets):
    await node.start(tip="host", log_limit="256MiB", metrics=f"{node.host}:9102")
    await node.set_tip(SLOTS.stop)
    await until(node.ready, 10)
    consumer, sender, began = Consumer(node), socket.socket(type=socket.SOCK_DGRAM), time.time()
    resumes_at = opt("resume", PACKETS)
    if not CONTROL:
        node.pause()
    for number, packet in enumerate(packets):
        sender.sendto(packet, (node.host, 8002))
        if number == resumes_at:
            node.resume()
        if number % 32 == 0:
            time.sleep(max(0, began + number / RATE - time.time()))
    node.resume()

    async def is_counted():
        return sum((await outcomes(node)).values()) == len(packets)

    await until(is_counted, 30)
    counts = await outcomes(node)
    assert "socket_drop" not in counts, "the buffers are too small for this pause"
    is_whole = await within(lambda: len(consumer.blocks) == len(SLOTS), 10)
    net.say(len(consumer.blocks), "blocks", counts)
    await consumer.stop()
    await node.stop()
    node.wipe()
    return not is_whole


async def case(net):
    key = Key("leader")
    net.schedule(lambda slot: key)
    packets = traffic(key, random.Random(1))
    for run in range(opt("runs", 6)):
        if await loses_blocks(net, Node(net, f"n{run}", owners=opt("owners", 11)), packets):
            return True
    return False


main(case)
