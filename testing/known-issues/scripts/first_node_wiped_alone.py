"""A cluster's first node, which names only itself, loses its disk and starts while it is cut off.

Exit 1 if it then says `not_found` of a block that its peers hold.

Options: control=1
"""

from rigs.basics import CONTROL, until, within
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Net, Node, main
from rigs.rpc import MockRpc


async def case(net: Net) -> bool:
    nodes = [Node(net, f"n{number}", Key(f"n{number}")) for number in range(3)]
    first, *others = nodes
    net.schedule(lambda slot: nodes[slot % 3].key)
    net.flags |= dict(schedule=None, genesis_unix_ms=None, log_limit="64MiB", owners=1)
    net.flags |= dict(rpc=MockRpc(net).url, entrypoint=f"{first.host}:8002")
    for node in nodes:
        node.flags["identity"] = node.key.write(node.folder / "key.json")
    await net.start(nodes)
    tail, block = Consumer(others[0], "--from-slot", net.tip()), net.block(net.tip(), sets=1, k=2)
    net.send(flat(block), nodes)
    await until(lambda: block.slot in tail.blocks, 5)

    await first.stop()
    first.wipe()
    if not CONTROL:
        net.cut([first], others)
    await first.start()
    await within(first.ready, 10)
    _, events, error = await first.command("history", block.slot, block.slot, patience=10)
    net.say([event.get("reason", event["event"]) for event in events], error)
    return any(event.get("reason") == "not_found" for event in events)


main(case)
