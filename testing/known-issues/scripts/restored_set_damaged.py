"""A set is torn by a crash and comes back. Consumers get its block, more blocks follow, and the
node stops cleanly. Then one bit of that set is damaged.

  control=1    the set was never torn

Exit 1 if `log verify` does not call that damage.
"""

import signal

from rigs.basics import CONTROL, sleep, until, within
from rigs.blocks import fragments_of
from rigs.chains import chain_to, leaders
from rigs.cluster import Node, main
from rigs.commands import verify
from rigs.log_files import flip, mark_of
from rigs.readers import Reader


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    node = Node(net, "n0")
    await net.start([node])
    block = net.block(net.tip() + 1)
    await net.at(block.slot)
    last = block.sets[-1]

    def place():
        for path in (node.data / "log").glob("*.segment"):
            if (at := path.read_bytes().rfind(mark_of(last))) >= 0:
                return path, at

    net.send(fragments_of(block.sets[:-1]), [node])
    await sleep(0.1)
    net.send(last.fragments, [node])
    path, at = await within(place, 5)
    await sleep(0.03)
    await node.stop()
    if not CONTROL:
        flip(path, at)
        assert "being written at a crash" in verify(node).stdout, "the commit had been sealed"
    await net.start([node])
    net.send(last.fragments, [node])
    follow = Reader(node, "follow", "--from-slot", block.slot)
    await until(lambda: follow.has(block), 10)
    signing = chain_to(net, lambda slot: [node])
    await sleep(6)
    signing.cancel()
    await node.stop(signal.SIGTERM)
    await net.start([node])
    await sleep(1)
    await node.stop(signal.SIGTERM)
    sound = verify(node)
    assert sound.returncode == 0 and "being written" not in sound.stdout
    flip(path, at)
    damaged = verify(node)
    net.say(
        "log verify exits",
        damaged.returncode,
        (damaged.stdout + damaged.stderr).replace(str(node.folder), "")[-500:],
    )
    await net.start([node])
    tail = Reader(node, "tail", "--from-slot", block.slot)
    await sleep(2)
    net.say(
        tail.story(block.slot),
        "; history:",
        (await node.command("history", block.slot, block.slot))[1],
    )
    return damaged.returncode == 0


main(case)
