"""Honest blocks come as data alone while the disk hangs, beside liars. After the stall all comes
again, as data alone. Every range and block is checked against what was signed.

Exit 1 on a crash, a wrong or repeated range, a dropped whole honest set, or a lacking block.
Options: k=8 m=8 sets=1000 blocks=14 shuffle=0 (packets in each shuffled stretch)
  liar=tails|tiny  withheld tails, or whole 1:1 sets   parity=0  one in so many sets has parity
  liar=forged  a forged copy of each packet
control=1 has no stall.
"""

import collections
import random

from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep, within
from rigs.blocks import any_set
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.disks import FreezingDisk

K, M, LIAR = opt("k", 8), opt("m", 8), opt("liar", "")


def block(net, slot, count, k, m, root):
    sets = []
    for n in range(count):
        sets.append(any_set(net.leader[slot], slot, k, m, n * k, n * m, root, 1, n == count - 1))
        root = sets[-1].root
    return sets


async def case(net):
    leaders(net, 40)
    net.flags = dict(log_limit="512MiB", memory_limit="192MiB")
    node, honest, lies, root = Node(net, "n0"), [], [], bytes(32)
    slots = range(FIRST, FIRST + opt("blocks", 14))
    for slot in slots:
        honest += block(net, slot, opt("sets", 1000), K, M, root)
        root = honest[-1].root
    for slot in range(FIRST - 10, FIRST - 4, 2):
        if LIAR == "tails":
            lies += [f for it in block(net, slot, 1000, 9, 12, root) for f in it.data[:-1]]
        elif LIAR == "tiny":
            lies += [it.data[0] for it in block(net, slot, 12000, 1, 1, root)]
    if LIAR == "forged":
        lies = [random.randbytes(64) + f[64:-1] + b"x" for it in honest for f in it.data]
    every, packets = opt("parity", 0), []
    for n, one in enumerate(honest):
        packets += one.data + one.parity[: bool(every and n % every == 0)]
        packets += lies[len(lies) * n // len(honest) : len(lies) * (n + 1) // len(honest)]
    if span := opt("shuffle", 0):
        for at in range(0, len(packets), span):
            part = packets[at : at + span]
            packets[at : at + span] = random.sample(part, len(part))

    async def send():
        for at in range(0, len(packets), 120):
            net.send(packets[at : at + 120], [node])
            await sleep(0.002)

    def events(kind):
        return [e for e in user.events if e["event"] == kind and e["slot"] in slots]

    def report(when):
        whole = [e for e in events("drop") if e["held"] >= K]
        lost = [sum(e.get(it, 0) for e in user.events) for it in ("turned_away", "lost_at_socket")]
        net.say(
            f"{when}: {len(events('range'))}/{len(honest)} ranges, {len(events('block'))} blocks,",
            f"{len(whole)} whole of {len(events('drop'))} drops, turned away and lost {lost}",
        )
        return whole

    net.genesis_ms = int(1000 * (now() - FIRST * SLOT_S))
    with FreezingDisk(node, 800) as disk:
        await net.start([node])
        user = Consumer(node)
        await sleep(1)
        if not CONTROL:
            disk.hang()
        await send()
        await sleep(0.5)
        disk.thaw()
        await sleep(4)
        report("after the stall")
        await send()
        is_whole = await within(lambda: set(slots) <= set(user.blocks), 8)
        dropped = report("after the repeat")
        signed = {(it.slot, it.start): it.root.hex() for it in honest}
        given = collections.Counter((e["slot"], e["start"]) for e in events("range"))
        wrong = [e for e in events("range") if e["root"] != signed[e["slot"], e["start"]]]
        twice = [key for key, count in given.items() if count > 1]
        has_crashed = node.process.poll() is not None
        if wrong or twice or has_crashed:
            net.say(wrong[:1], twice[:3], (node.folder / "log").read_text()[-800:])
        return dropped or wrong or twice or has_crashed or not is_whole


main(case)
