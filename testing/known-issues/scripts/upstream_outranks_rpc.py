"""An observer has its own RPC, which is right, and an upstream with a key whose schedule has a
wrong key for one leader in four.
The RPC must win: the observer must take the true leader's blocks, and none that the wrong key
signs.
control=1: the upstream is named without its key.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Block, Key
from rigs.chains import leaders
from rigs.cluster import User, main, write_leaders
from rigs.observers import Observer, account, feed, keyed, lacking, lone_upstream, plain, show
from rigs.rpc import PlainRpc


async def case(net):
    keys, false, rpc = leaders(net, 4, 4), Key("false"), PlainRpc(net, epoch=4000, delay=0.02)
    wrong = write_leaders(
        net.folder / "wrong.json", {s: false if k is keys[0] else k for s, k in net.leader.items()}
    )
    upstream, other = lone_upstream(net, "upstream", schedule=wrong), lone_upstream(net, "other")
    await net.start([upstream, other])
    feed(net, [upstream, other])
    await sleep(4)
    observer = Observer(
        net,
        "observer",
        rpc=rpc.url,
        slot_ms=400,
        upstream=[(plain if CONTROL else keyed)(upstream), plain(other)],
    )
    await observer.start()
    first = net.tip() + 1
    user = User(observer, "--from-slot", first)
    slot = next(s for s in range(first + 8, 4000) if net.leader[s] is keys[0])
    await net.at(slot - 2)
    forged = Block(false, slot, net.head, sets=1, k=8)
    net.send(forged.sets[0].fragments, [upstream])
    await net.at(first + 34)
    last = first + 31
    await within(lambda: set(range(first, last + 1)) <= user.came(), opt("wait", 40))
    took = user.blocks.get(slot, {}).get("id") == forged.id
    net.say(
        account(net, user, first, last),
        f"; gave the wrong key's block: {took}; asked the RPC for leaders "
        f"{rpc.asked['getLeaderSchedule']} times",
    )
    await show(observer)
    return took or lacking(net, user, first, last)


main(case)
