"""A node has logged another key's block under a wrong schedule. The operator corrects the
schedule, and replays a capture of the true block into its folder.

how=accuse: the true leader must not be accused, and its block must come. how=bytes: after a
kill, no block file may hold the other key's bytes.
control=1: the other key's block is never sent.
"""

import hashlib
import json
import signal

from rigs.basics import CHAIN, CONTROL, opt, sleep, until
from rigs.blocks import Block, Key, flat
from rigs.cluster import Consumer, Node, main, own_chain
from rigs.commands import cli
from rigs.configs import configure, launch, replay


async def case(net):
    node, true, other, how = Node(net, "node"), Key("leader"), Key("other"), opt("how", "accuse")
    slot = net.tip() + 4
    net.schedule(lambda s: other if s == slot else true)
    configure(node, **own_chain(net))
    assert await launch(node)
    consumer, parent = Consumer(node), net.block(slot - 1, k=4)
    false, real = Block(other, slot, parent, k=4), Block(true, slot, parent, k=4)
    net.send(flat(parent) + ([] if CONTROL else flat(false)), [node])
    await until(lambda: len(consumer.blocks) == 2 - CONTROL, 5)
    await consumer.stop()
    await sleep(1)
    await node.stop(signal.SIGKILL if how == "bytes" else signal.SIGTERM)
    net.schedule(lambda s: true)
    code, events, error = await replay(node, flat(real))
    accusations = [e for e in events if e["event"] == "conflict"]
    file = node.folder / f"out/{slot}.block"
    sha = file.exists() and hashlib.sha256(file.read_bytes()).hexdigest()
    net.say(
        "replay exits",
        code,
        error,
        "with",
        [" ".join(str(e[k]) for k in ("event", "slot", "kind") if k in e) for e in events],
    )
    net.say(
        f"{file.name}:",
        {real.sha: "the leader's block", false.sha: "THE OTHER KEY'S BYTES", False: "missing"}.get(
            sha, "a mix"
        ),
    )
    for event in accusations:
        (node.folder / "proof.json").write_text(json.dumps(event))
        net.say(
            "proof verify:",
            await cli(
                net,
                "proof",
                "verify",
                node.folder / "proof.json",
                "--schedule",
                net.folder / "schedule.json",
                "--chain-version",
                CHAIN,
            ),
        )
    assert await launch(node)
    for command in ("tail", "follow"):
        events = (await node.command(command, "--from-slot", slot, patience=3))[1]
        net.say(
            f"the node's {command} afterwards:",
            [
                " ".join(str(e[k]) for k in ("event", "slot", "kind", "reason") if k in e)
                for e in events
            ],
        )
    return sha not in (real.sha, False) if how == "bytes" else accusations or sha != real.sha


main(case)
