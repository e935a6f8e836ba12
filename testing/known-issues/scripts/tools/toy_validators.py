"""Runs examples/epoch_host.rs beside each of four nodes for five epochs. They have no file but
their keys. In the folder above, run:

    PYTHONPATH=. python3 tools/toy_validators.py KEELWAY validator=PROGRAM [wipe=1]

n3 gains stake in epoch 2, and starts in epoch 1. n0, the only entrypoint, has no stake from epoch 3
on, and stops then. n1 moves in epoch 2, with its folder unless `wipe` is set.
Exit 1 if a validator lacks another's block, or a slot is skipped but for the start and the move.
"""

import signal
import subprocess

from rigs.basics import now, opt, sleep, spans
from rigs.cluster import Node, main

EPOCH, EPOCHS = 32, 5
# Peers follow a move within 2 s, once the node has started and joined.
SLOTS_FOR_A_MOVE = 8


async def case(net):
    leaver, mover, _, joiner = nodes = [Node(net, f"n{number}") for number in range(4)]
    net.genesis_ms, validators = int(1000 * now()), {}
    net.flags |= dict(
        schedule=None, tip="host", entrypoint=f"{leaver.host}:8002", log_limit="64MiB"
    )
    staked = [it.key.text + {leaver: "@0..3", joiner: "@2.."}.get(it, "") for it in nodes]

    async def start(node):
        key = node.flags["identity"] = node.key.write(node.folder / "key.json")
        await node.start()
        words = opt("validator", ""), node.data, key, str(net.genesis_ms), *staked
        validators[node] = subprocess.Popen(words, stdout=(node.folder / "blocks").open("w"))

    def blocks(node):
        lines = map(str.split, (node.folder / "blocks").read_text().splitlines())
        return sorted((int(it[1]), it[-1]) for it in lines if int(it[1]) < EPOCHS * EPOCH)

    for node in nodes[:3]:
        await start(node)
    await net.at(1.5 * EPOCH)
    await start(joiner)
    await net.at(moved := int(2.5 * EPOCH))
    await mover.stop(signal.SIGTERM)
    mover.host = net.new_address()
    if opt("wipe", 0):
        mover.wipe()
    await mover.start()
    await net.at(3 * EPOCH + 4)
    validators.pop(leaver).kill()
    await leaver.stop(signal.SIGTERM)
    await net.at(EPOCHS * EPOCH)
    await sleep(2)

    chain = sorted({block for node in nodes for block in blocks(node)})
    skipped = set(range(EPOCHS * EPOCH)) - {slot for slot, _ in chain}
    net.say(f"{len(chain)} blocks; skipped: {spans(skipped)}", {n: len(blocks(n)) for n in nodes})
    skipped -= {*range(EPOCH // 2), *range(moved, moved + SLOTS_FOR_A_MOVE)}
    has_failed = any(it.poll() is not None or blocks(n) != chain for n, it in validators.items())
    return skipped or has_failed or len(dict(chain)) < len(chain) or net.crashes


main(case)
