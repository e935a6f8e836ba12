"""An upstream names a wrong key for one leader. The operator replaces it in `upstream` by a sound
one, which is down at the next start. The wrong key's block must not be delivered: nobody in the
settings names that key (OB3). control=1: the dropped upstream was right.
"""

import signal

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import Block, Key
from rigs.chains import leaders
from rigs.cluster import User, main, write_leaders
from rigs.observers import Observer, keyed, lone_upstream, plain


async def case(net):
    keys, false, small = leaders(net, 4, 4), Key("false"), dict(owners=1, log_limit="64MiB")
    wrong = write_leaders(
        net.folder / "wrong.json",
        {s: false if k is keys[0] and not CONTROL else k for s, k in net.leader.items()},
    )
    bad, good, other = (
        lone_upstream(net, "bad", schedule=wrong, **small),
        lone_upstream(net, "good", **small),
        lone_upstream(net, "other", **small),
    )
    await net.start([bad, other])
    observer = Observer(net, "observer", upstream=[keyed(bad), plain(other)], **small)
    await net.start([observer])
    await sleep(2)
    await observer.stop(signal.SIGTERM)
    observer.flags["upstream"] = [keyed(good), plain(other)]
    # It is not ready, since no upstream that it trusts has given it leaders.
    assert await observer.start()
    user, slot = User(observer), (net.tip() // 16 + 1) * 16
    await net.at(slot)
    net.send(Block(false, slot, None, sets=1, k=4).sets[0].fragments, [observer])
    net.say("gave the wrong key's block:", took := await within(lambda: slot in user.blocks, 3))
    return took


main(case)
