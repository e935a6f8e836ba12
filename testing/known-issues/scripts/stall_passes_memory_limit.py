"""A liar fills a lone node's memory with k:k sets that lack a fragment. Then the disk hangs while
honest blocks come, as many as a second of full load has. They come again after the stall.

Exit 1 if the node passes `memory-limit`, or lacks an honest block in the end.
Options: memory=256 (MiB) k=8. early=1 adds an early follower. control=1 has no liar.
shuffle=1 sends the liar's fragments in random order, so that old and new sets share every page.
"""

import random
import re
import subprocess
from pathlib import Path

from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep, within
from rigs.blocks import any_set
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.disks import FreezingDisk

K, LIMIT, SETS = opt("k", 8), opt("memory", 256), 1100


async def case(net):
    leaders(net, 40)
    net.flags = dict(log_limit="1GiB", memory_limit=f"{LIMIT}MiB")
    node, honest, lies, root = Node(net, "n0"), [], [], bytes(32)
    slots = range(FIRST, FIRST + opt("blocks", 3))
    for slot in slots:
        for n in range(SETS):
            one = any_set(net.leader[slot], slot, 32, 32, n * 32, n * 32, root, 1, n == SETS - 1)
            honest += one.data[1:] + one.parity[:1]
            root = one.root
    for n in range(0 if CONTROL else LIMIT * 600 // (K - 1)):
        slot, index = FIRST - 10 - n // 2000, n % 2000 * K + K
        one = any_set(net.leader[slot], slot, K, K, index, index, root, 1, False)
        lies += one.data[2:] + one.parity[:1]
        root = one.root
    if opt("shuffle", 0):
        random.Random(0).shuffle(lies)

    async def send(packets):
        for at in range(0, len(packets), 120):
            net.send(packets[at : at + 120], [node])
            await sleep(0.002)

    def peak():
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024

    net.genesis_ms = int(1000 * (now() - FIRST * SLOT_S))
    with FreezingDisk(node, 1400) as disk:
        await net.start([node])
        user = Consumer(node)
        if opt("early", 0):
            words = ["follow", "--early", "--from-slot", str(FIRST), "--data-dir", node.data]
            subprocess.Popen([net.binary, *words], stdout=subprocess.DEVNULL)
        await send(lies)
        net.say(f"before the stall, the peak is {peak()} MiB of {LIMIT}")
        disk.hang()
        await send(honest)
        disk.thaw()
        for _ in range(5):
            if is_whole := await within(lambda: set(slots) <= set(user.blocks), 5):
                break
            net.say(f"{len(user.blocks)} blocks have come")
            await send(honest)
        net.say(f"after it, {peak()} MiB")
        return peak() > LIMIT or not is_whole


main(case)
