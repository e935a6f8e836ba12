"""Two lone nodes let a slot expire, and only the second has a fork above it. A consumer then
starts live on the first, and gets a `gap` and `late` once that block is completed. It moves to the
second node, which completes the block too.

Exit 1 if it is told of that slot again. control=1 gives the fork to both.
"""

from rigs.basics import CONTROL, FIRST, sleep, until
from rigs.blocks import Block
from rigs.chains import leaders, send
from rigs.cluster import Consumer, Node, main


async def case(net):
    leaders(net)
    net.flags = dict(tip="host", window_behind=12, log_limit="64MiB", owners=1)
    first, second = nodes = [Node(net, "first"), Node(net, "second")]
    missed, fork, tip = FIRST + 2, FIRST + 5, FIRST + 9
    for node in nodes:
        await node.start()
        await node.set_tip(tip)
        await until(node.ready, 30)
    logs = [Consumer(node, "--from-slot", FIRST) for node in nodes]
    for slot in range(FIRST, tip + 1):
        if slot == missed:
            net.send(net.block(slot, sets=2).sets[0].fragments, nodes)
        elif slot == fork:
            send(net, Block(net.leader[slot], slot, net.head), nodes if CONTROL else [second])
        else:
            send(net, net.block(slot, sets=1), nodes)
    while not all(missed in log.abandoned() for log in logs):
        assert net.tip() < FIRST + 100, "the slot did not expire"
        for node in nodes:
            await node.set_tip(tip)
        await sleep(0.2)

    user = Consumer(first, "--live", name="live")
    await sleep(2)
    send(net, net.signed[missed], nodes)
    await until(lambda: missed in user.blocks and missed in logs[1].blocks, 30)
    await user.move(second)
    send(net, net.block(tip + 1, sets=1), [second])
    await until(lambda: tip + 1 in user.blocks, 30)
    events = [it["event"] for it in user.events if it.get("slot", it.get("first_slot")) == missed]
    net.say(f"slot {missed} has {events}")
    return events != ["gap", "late"]


main(case)
