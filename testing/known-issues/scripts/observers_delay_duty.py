"""docs/guarantees.md: all that a node sends fits in its upload, and its duty goes first.

Input: four members. One is listed with upload=40Mbit. Its duty and two observers take about two
thirds of that, and then a third observer starts and catches up. Every packet that the member
sends is captured, and put through a link of that rate.

Right: at p90, what it sends to others holds its duty up on that link for under 10 ms. The budget
allows 5, and the rest is for a busy machine. control=1: the third observer never starts.
"""

import time

from rigs.basics import CONTROL, opt, sleep
from rigs.cluster import light, listing, main
from rigs.network import run_ip
from rigs.observers import Observer, keyed
from rigs.tap import capture


async def case(net):
    light(net)
    rate = opt("mbit", 40)
    leader, upstream, *_ = members = net.members(4)
    listing(net, [(n, f"100 upload={rate}Mbit" if n is upstream else "100") for n in members])
    net.schedule(lambda slot: leader.key)
    net.flags["memory_limit"] = "512MiB"
    upstream.flags["observers"] = 4
    observers = [Observer(net, f"o{i}", upstream=keyed(upstream), owners=1) for i in range(3)]
    for number, observer in enumerate(observers, 1):
        # What goes to a loopback address takes no upload.
        observer.host = f"10.81.2.{number}"
        run_ip(f"address add {observer.host}/32 dev lo")
    first = net.tip()
    blocks = [net.block(first + n, sets=8, k=32) for n in range(45)]
    await net.start(members)
    await net.start(observers[:2])
    seen, began = capture(upstream.host), None
    for number, block in enumerate(blocks):
        if number == 30:
            await net.start(observers[2:] * (not CONTROL))
            began = time.time()
        for one in block.sets:
            assert await leader.submit(one.fragments)
            await sleep(0.04)

    to_members, waits = {n.host for n in members}, []
    free_at = free_of_duty_at = 0
    for at, to, is_udp, size in sorted(seen):
        took = 8 * size / (rate * 1e6)
        free_at = max(free_at, at) + took
        if is_udp and to in to_members:
            free_of_duty_at = max(free_of_duty_at, at) + took
            waits += [1000 * (free_at - free_of_duty_at)] * (at > began)
    fetched = sum(size for _, to, is_udp, size in seen if to == observers[2].host and not is_udp)
    assert len(waits) > 100 and (CONTROL or fetched > 2e6), (len(waits), fetched)
    p90 = sorted(waits)[len(waits) * 9 // 10]
    net.say(f"duty was held up for {p90:.1f} ms at p90, beside {fetched / 1e6:.1f} MB of transfers")
    return p90 > 10


main(case)
