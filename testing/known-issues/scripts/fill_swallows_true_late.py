"""A set of the true leader is logged. `SetEpoch` names a wrong key, whose whole block comes. A
reload brings the true leader back, whose block comes too. A fill's link stalls meanwhile,
amid its fetch of the wrong key's block.

Exit 1 if the fill gives neither the true block nor its `late`, or two blocks of the slot.
stall=0: the link does not stall.
"""

import asyncio
import copy
import subprocess

from rigs.api import epoch_request
from rigs.basics import opt, until, within
from rigs.blocks import Block, Key, flat
from rigs.chains import chain, give, leaders
from rigs.cluster import Node, main, write_leaders
from rigs.outcomes import settle
from rigs.readers import Reader
from rigs.rpc import PlainRpc

STALLS = opt("stall", 1)


class Link:
    """A proxy for the API. Once a `late`'s id is asked for, answers wait for `is_open`."""

    def __init__(self, node):
        self.node, self.id, self.is_open = node, None, asyncio.Event()
        self.has_stalled = False

    async def serve(self, reader, writer):
        answers, calls = await asyncio.open_unix_connection(self.node.data / "api.sock")
        is_fetching, count = False, 0

        async def up():
            nonlocal is_fetching
            while part := await reader.read(1 << 16):
                is_fetching |= bool(self.id) and self.id in part
                calls.write(part)

        task = asyncio.ensure_future(up())
        while part := await answers.read(1 << 12):
            count += len(part) * is_fetching
            if count > 2000:
                self.has_stalled = True
                await self.is_open.wait()
            writer.write(part)
        task.cancel()


async def case(net):
    keys, stranger, files = leaders(net, 4), Key("stranger"), net.folder / "schedules"
    files.mkdir()
    write_leaders(files / "old.json", {5: keys[0]})
    node = Node(net, "n0", log_limit="64MiB", owners=1)
    node.flags |= PlainRpc(net).flags() | dict(schedule=files)
    await net.start([node])
    slot = net.tip()
    tail = Reader(node, "tail", "--from-slot", slot)
    link, far = Link(node), copy.copy(node)
    far.data = net.folder
    await asyncio.start_unix_server(link.serve, far.data / "api.sock")
    fill = Reader(far, "tail", "--fill", "--from-slot", slot)
    await settle(node, flat(parent := net.block(slot - 1)))
    true, wrong = net.block(slot), Block(stranger, slot, parent, opt("sets", 60), 32)
    link.id = bytes.fromhex(wrong.id)
    await settle(node, true.sets[0].fragments)
    await until(lambda: fill.of(slot, "range"), 10)
    if not STALLS:
        link.is_open.set()
    assert await node.call("SetEpoch", epoch_request(slot, {stranger: 1}, [stranger]), 8)
    await give(net, wrong, node)
    await until(lambda: link.has_stalled or fill.of(slot, "late"), 10)
    assert STALLS or await within(lambda: fill.has(wrong), 10)
    write_leaders(files / "true.json", {slot: net.leader[slot]})
    subprocess.run([net.binary, "reload", "--data-dir", node.data], check=True, capture_output=True)
    net.send(flat(true), [node])
    await until(lambda: tail.has(true), 10)
    link.is_open.set()
    chain(net, [node])
    last = net.tip() + 8
    assert await within(lambda: fill.of(last, "block"), 60), fill.errors()

    def ends():
        return [(it["event"], it["id"] == true.id) for it in fill.of(slot, "block", "late")]

    is_told = await within(lambda: any(is_true for _, is_true in ends()), 15)
    net.say("is each the true one?", ends())
    return not is_told or len(fill.of(slot, "block")) > 1


main(case)
