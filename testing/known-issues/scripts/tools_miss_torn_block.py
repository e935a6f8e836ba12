"""A power cut tears a lone node's block, so its consumer gets `lost`. The chain goes on from
that block.

how=status: `status` and the metric must name the missing ancestor, which a host needs.
how=slot: `slot` must not say that it completed.
how=replay: a replay into that folder must work. control=1: the cut tears nothing.
"""

import asyncio
import os

from rigs.basics import CONTROL, opt, sleep, until
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Node, main, own_chain
from rigs.commands import cli
from rigs.configs import configure, launch, replay
from rigs.network import metrics
from rigs.torn_sets import tear


async def case(net):
    node, key, how = Node(net, "node"), Key("leader"), opt("how", "status")
    net.schedule(lambda slot: key)
    configure(node, **own_chain(net), metrics=f"{node.host}:9102")
    assert await launch(node)
    parent, block = net.block(net.tip(), k=8), net.block(net.tip() + 1, k=8)
    net.send(flat(parent) + block.sets[0].fragments + block.sets[1].fragments, [node])
    await sleep(1)
    await tear(node, block.sets[2])
    if how == "replay":
        child = net.block(block.slot + 1, k=4)
        for _ in range(2):
            code, events, error = await replay(node, flat(block) + flat(child))
            net.say(
                "replay of that block and its child exits",
                code,
                error.replace(str(node.folder), ""),
                sorted(os.listdir(node.folder / "out")),
            )
        return code != 0 or not (node.folder / f"out/{child.slot}.block").exists()
    assert await launch(node)
    consumer = Consumer(node)

    async def lead():
        while True:
            await net.at(net.head.slot + 1)
            net.send(flat(net.block(net.head.slot + 1, k=4)), [node])

    asyncio.ensure_future(lead())
    await until(lambda: len(consumer.blocks) > 30, 30)
    is_lacking = (await node.command("fetch", block.slot, block.id))[0] != 0
    net.say(
        f"slot {block.slot}: the consumer got "
        f"{consumer.abandoned().get(block.slot, 'the block')}, and a fetch "
        f"{'fails' if is_lacking else 'works'}"
    )
    assert is_lacking != CONTROL
    if how == "slot":
        text = (await cli(net, "slot", block.slot, "--config", node.config))[1]
        print(text)
        return (
            is_lacking
            and "completed" in text
            and not any(word in text for word in ("torn", "lost", "crash"))
        )
    await node.set_root(parent.slot)
    code, (state,), _ = await node.command("status")
    metric = (await metrics(node))["ancestor_missing"]
    net.say(
        "status exits",
        code,
        "with",
        [(f["name"], f["level"]) for f in state["findings"]],
        "and ancestor_missing is",
        metric,
    )
    return (code, metric) != (is_lacking, is_lacking)


main(case)
