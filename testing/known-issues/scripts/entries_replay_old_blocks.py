"""An old slot's block comes after a client of entries has connected, and then a new schedule.

Exit 1 if the client gets blocks that the log had before it connected. In the control the old
slot's block does not come.
"""

import signal

from rigs.api import fields
from rigs.basics import CONTROL, spans
from rigs.blocks import Version
from rigs.chains import leaders
from rigs.cluster import Node, main, write_leaders
from rigs.remote import channel, open_ports


async def case(net):
    keys = leaders(net)
    node, chain = Node(net, "node", log_limit="64MiB"), []
    open_ports(net, [node], api=False, entries=True)
    await net.start([node])

    async def lead(count):
        for _ in range(count):
            await net.at(slot := max(net.tip(), chain[-1].slot) + 1)
            chain.append(Version(net.leader[slot], slot, chain[-1], k=4))
            assert await node.submit(chain[-1].fragments(), 20)

    await net.at(skipped := net.tip() + 1)
    chain.append(Version(net.leader[skipped], skipped, None, k=4))
    await lead(15)
    old = {it.slot for it in chain[1:]}
    await lead(5)
    way = channel(node, "entries")
    call = way.unary_stream("/shredstream.ShredstreamProxy/SubscribeEntries")(b"", timeout=90)
    await call.initial_metadata()
    if not CONTROL:
        assert await node.submit(chain[0].fragments(), 20)
    await lead(3)
    write_leaders(net.folder / "schedule.json", net.leader | {4000: keys[0]})
    node.process.send_signal(signal.SIGHUP)
    await lead(20)
    got = set()
    while chain[-1].slot not in got:
        got.add(fields(await call.read())[1])
    net.say(f"slot {skipped} was skipped, and the log had {spans(old)}. It got", spans(got))
    return got & old or not (CONTROL or skipped in got)


main(case)
