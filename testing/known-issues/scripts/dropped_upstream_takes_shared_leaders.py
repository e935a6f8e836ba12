"""Two trusted upstreams name the same leaders. The operator retires the first, and the second is
down at that restart. A third, without a key, has every block.

Exit 1 if the observer lacks one after 15 s (OB7). control=1: the retired one was named second.
"""

import signal

from rigs.basics import CONTROL, sleep
from rigs.chains import leaders
from rigs.cluster import User, main
from rigs.observers import Observer, account, feed, keyed, lacking, lone_upstream, plain


async def case(net):
    leaders(net, 4, 4)
    small = dict(owners=1, log_limit="64MiB")
    retired, kept, other = (lone_upstream(net, it, **small) for it in ("retired", "kept", "other"))
    await net.start([retired, kept, other])
    feed(net, [retired, kept, other])
    names = [keyed(retired), keyed(kept)][:: -1 if CONTROL else 1]
    observer = Observer(net, "observer", upstream=names + [plain(other)], **small)
    await net.start([observer])
    await sleep(5)
    for node in observer, retired, kept:
        await node.stop(signal.SIGTERM)
    await observer.start(upstream=[keyed(kept), plain(other)])
    first = net.tip() + 2
    user = User(observer, "--from-slot", first)
    await sleep(15)
    net.say(account(net, user, first, first + 25), "; ready:", await observer.ready())
    return lacking(net, user, first, first + 25)


main(case)
