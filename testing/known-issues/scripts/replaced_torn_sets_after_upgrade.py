"""A member runs 6c29d806. A crash tears two sets of its version of a slot, and its peer's other
version replaces them. Then it is upgraded. The control stays on 6c29d806.

Exit 1 if `log verify` then finds damage, or the node does not become ready.
"""

import collections
import signal

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import flat
from rigs.builds import release
from rigs.chains import leaders
from rigs.cluster import Consumer, main
from rigs.commands import verify
from rigs.log_files import commits, flip, segments
from rigs.records import Recorder

OLDER = release("6c29d806")


def given_up(node):
    """How many sets the file `torn` calls replaced, once it wants none."""
    stored = (node.data / "log/torn").read_bytes() if (node.data / "log/torn").exists() else b""
    return stored[8:12] == bytes(4) and int.from_bytes(stored[12:16], "little")


async def replace_torn_sets(net, node, peer):
    """Whether the older build replaces them depends on races, so this may have to be repeated."""
    await net.start(net.nodes)
    net.cut([node], [peer])
    tail, torn = Consumer(node), []
    # Sets that wait in the socket usually share a commit.
    while len(torn) < 2:
        await net.at(slot := net.tip() + 1)
        own, other = (net.block(slot, None) for _ in range(2))
        node.process.send_signal(signal.SIGSTOP)
        net.send(flat(own), [node])
        node.process.send_signal(signal.SIGCONT)
        await until(lambda it=slot: it in tail.blocks, 10)
        _, records = commits(segments(node)[0])[0][-1]
        torn = [at for _, _, at, size in records if size > 10_000]
    await node.stop()
    net.send(flat(other), [peer])
    for at in torn:
        flip(segments(node)[0], at + 1000)
    await sleep(5)
    net.heal()
    await node.start()
    follower = Recorder(net, "follower", [node], "follow", "--from-slot", slot)
    for _ in range(20):
        await net.at(child := net.tip() + 1)
        net.send(flat(net.block(child)), net.nodes)
        if given_up(node):
            break
    follower.process.kill()
    await tail.stop()
    await node.stop(signal.SIGTERM)


async def case(net):
    leaders(net)
    net.flags |= dict(log_limit="64MiB", window_behind=8)
    net.versions = collections.defaultdict(list)
    node, peer = net.members(2)
    newer, net.binary = net.binary, OLDER
    for _ in range(8):
        await replace_torn_sets(net, node, peer)
        if (replaced := given_up(node)) >= 2:
            break
        await peer.stop()
        for one in net.nodes:
            one.wipe()
    assert replaced >= 2, "nothing was replaced"

    net.binary = OLDER if CONTROL else newer
    await node.start()
    is_ready = await within(node.ready, 15)
    await node.stop(signal.SIGTERM)
    verified = verify(node)
    net.say(replaced, "sets were replaced;", verified.stdout, verified.stderr)
    return verified.returncode or not is_ready


main(case)
