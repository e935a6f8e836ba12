"""Slots X and Y expire on a member that is cut off. One peer has X, a block of 4,000 sets; another
has a proof against Y. The member's drive takes 60 ms a flush. It reaches the second peer while
it logs X, announces X as `late`, and the first peer stops.

Exit 1 if `history` or `fetch` then does not give X from the member's own log. In the control
the proof comes after X. Needs root.
"""

import signal

from rigs.basics import CONTROL, FIRST, SLOT_S, now, sleep, until, within
from rigs.blocks import Block
from rigs.chains import TINY, chain, leaders, send
from rigs.cluster import User, main, short
from rigs.disks import Drive
from rigs.log_files import segments


async def case(net):
    net.flags = dict(log_limit="128MiB", window_behind=20, owners=1)
    node, b, c = nodes = net.members(3)
    leaders(net)
    b.flags["window_behind"] = 150
    with Drive(node, 300) as drive:
        base = net.block(FIRST + 5, **TINY)
        x = FIRST + 15
        big = Block(net.leader[x], x, base, sets=4000, k=1)
        y = x + 1
        ys = [Block(net.leader[y], y, base, sets=2, k=2) for _ in range(2)]
        net.genesis_ms = int(1000 * (now() - FIRST * SLOT_S))
        await net.start(nodes)
        user, at_b = User(node), User(b)
        await net.at(base.slot)
        send(net, base, nodes)
        await sleep(0.5)
        net.cut([node], [b], "b")
        net.cut([node], [c], "c")
        net.cut([b], [c], "bc")
        await net.at(y)
        for at in range(0, 4000, 500):
            assert await b.submit([f for one in big.sets[at : at + 500] for f in one.fragments], 30)
        net.send(big.sets[0].fragments + ys[0].sets[0].fragments, [node])
        net.send(ys[0].sets[0].fragments + ys[1].sets[0].fragments, [c])
        await until(lambda: x in at_b.blocks, 10)
        # A cut-off member ends no slot, so it needs a peer that has neither.
        await c.stop(signal.SIGTERM)
        c.data.rename(c.folder / "kept")
        net.heal("c")
        await c.start()
        chain(net, nodes)
        assert await within(lambda: {x, y} <= set(user.abandoned()), 30), short(user)
        await sleep(10)
        await c.stop(signal.SIGTERM)
        c.wipe()
        (c.folder / "kept").rename(c.data)
        drive.tell("flush 60000")
        net.heal("b")
        mark = big.sets[40].fragments[0][200:232]
        assert await within(
            lambda: (
                x in user.blocks if CONTROL else any(mark in p.read_bytes() for p in segments(node))
            ),
            60,
        ), "X did not come"
        await c.start()
        assert await within(
            lambda: x in user.blocks and any(e["event"] == "conflict" for e in user.events), 60
        ), short(user, ("range", "block"))
        order = short(user, ("range", "block"))
        net.say(order)
        drive.tell("flush 0")
        await b.stop()
        await c.stop()
        c.wipe()
        await c.start()
        await until(node.ready, 20)

        async def ask():
            code, out, err = await node.command("history", x, y, patience=40)
            fetched = await node.command("fetch", x, big.id, patience=40)
            net.say(
                "history exits",
                code,
                [(e["event"], e.get("slot"), e.get("reason")) for e in out],
                repr(err),
                "| fetch exits",
                fetched[0],
                repr(fetched[2]),
            )
            return any(e["event"] == "block" for e in out) and fetched[0] == 0

        is_given = await ask()
        await node.stop(signal.SIGTERM)
        await node.start()
        await until(node.ready, 40)
        net.say("after a restart:")
        return not (await ask() and is_given)


main(case)
