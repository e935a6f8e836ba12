"""A parity packet with 76 bytes after it aborts the node, if its signature check has to wait.

Input: a lone node with default settings, and an honest block whose packets each have `extra`
bytes after the fragment.
Its sets come interleaved, as from many relays.
forged=1: the honest block is plain. Before it, a sender without any key sends 64 well-formed
parity packets with those bytes after them.
Right: bytes after a fragment change nothing, so the node lives and delivers the block.
control=1: 75 bytes in place of 76.
"""

import random
import socket
import struct

from rigs.basics import CHAIN, CONTROL, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.cluster import Consumer, Node, main


async def case(net):
    key, extra = Key("leader"), bytes(75 if CONTROL else opt("extra", 76))
    net.schedule(lambda slot: key)
    node = Node(net, "n0", log_limit="256MiB")
    await net.start([node])
    consumer, slot = Consumer(node), net.tip()
    block = Block(key, slot, None, sets=64, k=4)
    packets = [one.fragments[at] for at in reversed(range(8)) for one in block.sets]
    sender = socket.socket(type=socket.SOCK_DGRAM)

    def burst(packets):
        """32 datagrams in each call (UDP_SEGMENT), so that the speed of this script does not
        matter."""
        for at in range(0, len(packets), 32):
            sender.sendmsg(
                packets[at : at + 32],
                [(socket.SOL_UDP, 103, struct.pack("H", len(packets[at])))],
                0,
                (node.host, 8002),
            )

    if opt("forged", 0):

        def header(n):
            return struct.pack("<BQIHIHHH", 0x66, slot, 32 * n, CHAIN, 32 * n, 32, 32, 0)

        burst(
            [
                random.randbytes(64) + header(n) + random.randbytes(1228 - 89) + extra
                for n in range(64)
            ]
        )
        await sleep(0.5)
        burst(packets)
    else:
        for at in range(0, len(packets), 64):
            burst([packet + extra for packet in packets[at : at + 64]])
            await sleep(0.02)
    came = (
        await within(lambda: slot in consumer.blocks or node.process.poll() is not None, 10)
        and slot in consumer.blocks
    )
    net.say(
        "block:",
        came,
        "exit code of the node:",
        node.process.poll(),
        (node.folder / "log").read_text().splitlines()[-3:] * (not came),
    )
    return not came or node.process.poll() is not None


main(case)
