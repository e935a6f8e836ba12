"""Observers, and the nodes that feed them."""

import asyncio
import struct

from rigs.chains import chain
from rigs.cluster import Node, own_chain
from rigs.commands import for_people
from rigs.mock_peer import Tls
from rigs.tickets import VERSION, ticket_key


class Observer(Node):
    """A node that has only its own flags."""

    def flags_of_net(self):
        return dict(listen=plain(self), data_dir=self.data)


def plain(node):
    return f"{node.host}:8002"


def keyed(node):
    return f"{node.key.text}@{plain(node)}"


def lone_upstream(net, name, **flags):
    """A node without peers that feeds observers."""
    node = Observer(net, name, **(own_chain(net) | dict(observers=4) | flags))
    node.flags["identity"] = node.key.write(node.folder / "key.json")
    return node


def lacking(net, user, first, last):
    """The signed slots of that range that have not come. A wrong block ends the run."""
    for slot, event in user.blocks.items():
        assert slot not in net.signed or event["id"] == net.signed[slot].id, f"wrong block {slot}"
    return {slot for slot in net.signed if first <= slot <= last} - user.came()


def account(net, user, first, last):
    return user.account([slot for slot in net.signed if first <= slot <= last])


async def afar(node, delay):
    """An address at which the node's TCP port is `delay` seconds away in each direction. Callers
    keep their own IP address."""

    async def pipe(reader, writer):
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(1 << 16):
                loop.call_later(delay, lambda data=data: writer.is_closing() or writer.write(data))
        except OSError:
            pass
        loop.call_later(delay + 0.001, writer.close)

    async def serve(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection(
                node.host, 8002, local_addr=(writer.get_extra_info("peername")[0], 0)
            )
        except OSError:
            return writer.close()
        calls.append(asyncio.gather(pipe(reader, far_writer), pipe(far_reader, writer)))

    calls = []
    node.proxy = await asyncio.start_server(serve, node.host, 8003)
    return f"{node.host}:8003"


def feed(net, nodes, sets=2, k=8):
    """A leader outside the cluster sends each slot's block to `nodes`, a list that may change."""
    return chain(net, nodes, sets=sets, k=k)


async def show(node, starts=("upstream", "chain", "fail", "warn  up", "warn  rpc", "ok")):
    """Prints the lines of `status` that start with one of these words."""
    for line in (await for_people(node, "status"))[1].splitlines():
        if line.strip().lower().startswith(starts):
            print(f"    {node}| {line[:230]}")


async def ask_for_place(node, key):
    """An upstream's first answer to an observer that wants referrals and no fragments, after
    crates/observers/src/message.rs."""
    request = b"\0\1" + VERSION + struct.pack("<HBQ", 0, 0, 1) + b"\0\0\0\1"

    async def ask(trail):
        ends = await asyncio.open_connection(node.host, 8002, local_addr=("127.0.2.1", 0))
        call = await asyncio.wait_for(Tls(*ends, key).connect("keelway/2/upstream"), 5)
        await call.send(request + trail + ticket_key(key))
        answer = await call.frame()
        call.writer.close()
        return answer

    try:
        return await ask(b"\0")
    except EOFError:
        # Builds before 0.7.0 have no `wants_trail`, and hang up.
        return await ask(b"")
