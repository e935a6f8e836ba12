"""A power cut tears a set, and it comes back. The node runs on, and stops cleanly. One bit of
that set then goes bad.

  how=verify  exit 1 if `log verify` passes the log
  how=follow  the bit goes bad after the next start. Exit 1 if a follower is told that the honest
              slot has `diverged`
  control=1   the set was never torn
"""

import signal

from rigs.basics import opt, sleep, until
from rigs.blocks import flat
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.commands import verify
from rigs.log_files import flip, mark_of, segments
from rigs.readers import Reader
from rigs.torn_sets import tear, torn_count


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    node = Node(net, "n0")
    await net.start([node])
    await send_next(net, [node], 2)
    block = net.block(slot := net.tip() + 1)
    await net.at(slot)
    torn = block.sets[1]
    net.send(block.sets[0].fragments, [node])
    await sleep(0.1)
    await tear(node, torn)
    await net.start([node])
    net.send(flat(block), [node])
    first = Reader(node, "follow", "--from-slot", slot)
    await until(lambda: first.has(block), 5)
    first.stop()
    await send_next(net, [node], 8, sets=opt("sets", 30))
    await sleep(1.5)
    await node.stop(signal.SIGTERM)
    assert torn_count(node) == 0 and verify(node).returncode == 0
    if is_live := opt("how", "verify") == "follow":
        await net.start([node])
    places = [
        (path, at) for path in segments(node) if (at := path.read_bytes().find(mark_of(torn))) >= 0
    ]
    assert len(places) == 1
    flip(*places[0])
    checked = verify(node)
    net.say("log verify exits", checked.returncode, "and calls", torn_count(node), "sets torn")
    if not is_live:
        return checked.returncode == 0
    readers = [Reader(node, "follow", "--from-slot", slot)]
    await sleep(2)
    readers.append(Reader(node, "tail", "--from-slot", slot))
    await sleep(1)
    for reader in readers:
        net.say(reader.story(slot))
    assert readers[0].has(net.head)
    return any(e["reason"] == "diverged" for e in readers[0].of(slot, "abandoned"))


main(case)
