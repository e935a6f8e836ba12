"""A block is durable and delivered. Its leader then sends one more set past its end, and a power
cut tears only that set.

  nodes=1     or 3: the peers have the block too
  children=0  so many blocks descend from it
  control=1   the extra set is not torn

Exit 1 unless a new follower, a new subscription and `fetch` all get the block after the restart.
"""

import random

from rigs.basics import now, opt, sleep, until, within
from rigs.blocks import make_set
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.readers import Reader
from rigs.torn_sets import tear


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    nodes = net.members(count) if (count := opt("nodes", 1)) > 1 else [Node(net, "n0")]
    node = nodes[0]
    await net.start(nodes)
    before = Reader(node, "follow", "--from-slot", net.tip())
    await send_next(net, nodes, 2)
    block = net.head
    slot = block.slot
    await send_next(net, nodes, opt("children", 0))
    await until(lambda: before.has(block) and before.has(net.head), 5)
    before.stop()
    await sleep(1.5)
    extra, _ = make_set(
        net.leader[slot],
        slot,
        4,
        block.sets[-1].end,
        bytes.fromhex(block.id),
        slot - block.parent.slot,
        False,
        random,
    )
    # The pause makes the set come all at once, so that it is logged with its conflict.
    node.pause()
    net.send(extra.fragments, [node])
    node.resume()
    await tear(node, extra)
    await node.start()
    await until(node.ready, 40)
    net.say(f"ready after {now() - node.started:.1f} s")
    readers = [Reader(node, word, "--from-slot", slot) for word in ("follow", "tail")]

    def has_all():
        return all(reader.has(block) for reader in readers)

    await within(has_all, 10)
    code, _, why = await node.command("fetch", slot, block.id)
    for reader in readers:
        net.say(reader.story(slot))
    net.say("fetch exits", code, why)
    return not has_all() or code


main(case)
