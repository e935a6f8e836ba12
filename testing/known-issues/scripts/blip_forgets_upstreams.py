"""An observer has found four upstreams through an entrypoint. The entrypoint dies, which costs
it nothing. Then its own network is down for 4 s
(how=pause: it is frozen for 6 s). It must go back to the three that live.
control=1: the entrypoint stays, and another upstream dies.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.cluster import User, main, own_chain
from rigs.commands import for_people
from rigs.observers import Observer, account, lacking, plain, show


async def case(net):
    members = net.members(4)
    net.schedule(lambda s: members[s // 4 % 4].key)
    net.flags = dict(observers=4)
    await net.start(members)
    net.lead(members, sets=2, k=8)
    observer = Observer(net, "observer", entrypoint=plain(members[0]), **own_chain(net))
    await net.start([observer])

    async def has(count):
        return (await for_people(observer, "status"))[1].count("of 8 stripes") == count

    assert await within(lambda: has(4), 30), "it did not find all four"
    first = net.tip() + 1
    user = User(observer, "--from-slot", first)
    await members[CONTROL].stop()
    await sleep(6)
    assert await has(3) and not lacking(net, user, net.tip() - 10, net.tip() - 3)
    net.say("three upstreams feed it")
    if opt("how", "cut") == "cut":
        net.cut([observer], members)
        await sleep(4)
        net.heal()
    else:
        observer.pause()
        await sleep(6)
        observer.resume()
    net.say("the observer is back")
    first = net.tip() + 1
    await sleep(5)
    last = net.tip() - 1
    await within(lambda: not lacking(net, user, first, last), opt("wait", 60))
    net.say(account(net, user, first, last))
    await show(observer)
    return lacking(net, user, first, last)


main(case)
