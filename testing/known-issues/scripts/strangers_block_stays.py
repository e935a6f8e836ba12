"""One of three members has a wrong schedule, and delivers a block that a stranger signed. Its peers
have the true one. It is restarted with the right schedule, while the slot is in the window
(how=open) or after that (how=closed). No fragment of the true block is sent to it.

Exit 1 unless its consumer gets the true block as `late`, and no second ending. control=1 gives it
the right schedule from the start.
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, Key
from rigs.chains import TINY, chain, leaders, send, write_schedule
from rigs.cluster import User, light, main

WINDOW = 20


async def case(net):
    light(net)
    net.flags["window_behind"] = WINDOW
    node, *_ = nodes = net.members(3)
    leaders(net)
    slot, stranger = net.tip() + 15, Key("stranger")
    if not CONTROL:
        node.flags["schedule"] = net.folder / "wrong.json"
        leader, net.leader[slot] = net.leader[slot], stranger
        write_schedule(net, node.flags["schedule"], 0, 4000)
        net.leader[slot] = leader
    await net.start(nodes)
    user = User(node)
    chain(net, nodes)
    await net.at(slot)
    send(net, Block(stranger, slot, None, **TINY), [node])
    await until(lambda: slot in user.blocks and slot in net.signed, 10)
    true_id = net.signed[slot].id
    assert (user.blocks[slot]["id"] == true_id) == bool(CONTROL)

    await net.at(slot + (2 * WINDOW if opt("how", "open") == "closed" else 2))
    await node.stop(signal.SIGTERM)
    node.flags.pop("schedule", None)
    await net.start([node])
    is_replaced = await within(lambda: user.blocks[slot]["id"] == true_id, 40)
    story = [it["event"] for it in user.events if it.get("slot") == slot]
    net.say(story)
    return not is_replaced or story.count("block") + story.count("abandoned") != 1


main(case)
