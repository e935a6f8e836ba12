"""A node on 0.0.0.0 takes eight groups on its own port, over a tunnel that is made anew twice.
The feed must come back by itself within 10 s.
control=1: the link only goes down and up.
"""

import socket

from rigs.basics import CONTROL, opt, sleep, within
from rigs.chains import leaders
from rigs.cluster import User, main, own_chain
from rigs.network import run_ip
from rigs.observers import Observer, show


def make_link():
    run_ip(
        "link add feed type veth peer name far", "addr add 10.9.0.1/24 dev feed", "link set far up"
    )


def raise_link():
    run_ip("link set feed up", "route replace 239.0.0.0/8 dev feed")


async def case(net):
    leaders(net, 4, 4)
    make_link()
    raise_link()
    groups = [(f"239.1.1.{n + 1}", opt("port", 8002)) for n in range(opt("groups", 8))]
    node = Observer(
        net,
        "node",
        listen="0.0.0.0:8002",
        join_group=[f"{a}:{p}" for a, p in groups],
        **own_chain(net),
    )
    await net.start([node])
    user, sender = User(node, "--from-slot", net.tip()), socket.socket(type=socket.SOCK_DGRAM)

    async def deaf_groups():
        """Each group carries one block."""
        sent = {}
        for group in groups:
            slot = net.tip() + 1
            await net.at(slot + 0.1)
            sent[slot] = group[0]
            for fragment in net.block(slot, sets=1, k=8).sets[0].fragments:
                sender.sendto(fragment, group)
        await within(lambda: set(sent) <= user.came(), 3)
        return [group for slot, group in sent.items() if slot not in user.came()]

    assert not await deaf_groups(), "the feed never worked"
    for time in range(opt("times", 2)):
        if CONTROL:
            run_ip("link set feed down")
        else:
            run_ip("link del feed")
            make_link()
        raise_link()
        await sleep(11)
        deaf = await deaf_groups()
        net.say(f"after {time + 1} times, deaf to {deaf}")
    if deaf:
        await sleep(25)
        deaf = await deaf_groups()
        net.say("still deaf to", deaf)
        await show(node, ("warn", "fail"))
        print((node.folder / "log").read_text()[-400:])
    return deaf


main(case)
