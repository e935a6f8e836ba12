"""An upstream misnames a leader, and the observer logs the wrong key's block. The upstream is
mended, and the observer stops serving that block. Later the operator replaces the upstream by a
sound one whose schedule begins after that slot, as it would some epochs later.

Exit 1 if the wrong key's block is served again (S9). control=1: the old upstream stays named too.
"""

import signal

from rigs.basics import CONTROL, sleep, until
from rigs.blocks import Block, Key
from rigs.chains import leaders
from rigs.cluster import User, main, short, write_leaders
from rigs.observers import Observer, keyed, lone_upstream


async def serves(net, node, block):
    user = User(node, "--from-slot", block.slot)
    await sleep(3)
    await user.stop()
    net.say("a new consumer gets", short(user))
    return user.blocks.get(block.slot, {}).get("id") == block.id


async def case(net):
    keys, false, small = leaders(net, 4, 4), Key("false"), dict(owners=1, log_limit="64MiB")
    slot = (net.tip() // 16 + 2) * 16
    wrong = {s: false if k is keys[0] else k for s, k in net.leader.items()}
    later = {s: k for s, k in net.leader.items() if s >= slot + 4}
    old = lone_upstream(net, "old", **small)
    new = lone_upstream(net, "new", schedule=write_leaders(net.folder / "new.json", later), **small)
    await old.start(schedule=write_leaders(net.folder / "wrong.json", wrong))
    observer = Observer(net, "observer", upstream=[keyed(old)], **small)
    await net.start([observer])
    user, forged = User(observer), Block(false, slot, None, sets=1, k=4)
    await net.at(slot)
    net.send(forged.sets[0].fragments, [observer])
    await until(lambda: slot in user.blocks, 3)
    await old.stop(signal.SIGTERM)
    await net.start([old])
    await sleep(6)
    assert not await serves(net, observer, forged)
    await observer.stop(signal.SIGTERM)
    await old.stop(signal.SIGTERM)
    observer.flags["upstream"] = [keyed(new)] + [keyed(old)] * CONTROL
    await net.start([new])
    await net.start([observer])
    await sleep(2)
    return await serves(net, observer, forged)


main(case)
