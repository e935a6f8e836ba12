"""A node with the validator's own key replaces a delegate, which is the only member and its only
entrypoint.
Exit 1 if the new node is never ready, or the spare gets no block of it.
control=1: the old node is stopped first. own=0: a new delegate comes. peers=N: there are other
members. failover=1: the spare has taken over before.
"""

import signal

from rigs.basics import CHAIN, CONTROL, opt, sleep, until, within
from rigs.blocks import Key
from rigs.chains import chain
from rigs.cluster import Consumer, main
from rigs.commands import Box, has_role, place, run, why_not_ready
from rigs.rpc import MockRpc


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB")
    old, spare, new = (Box(net, name) for name in ("old", "spare", "new"))
    peers = [Box(net, f"p{i}") for i in range(opt("peers", 0))]
    keys = [validator := Key("validator")] + [n.key for n in peers]
    net.schedule(lambda slot: keys[slot // 4 % len(keys)])
    net.flags |= dict(rpc=MockRpc(net).url, schedule=None, genesis_unix_ms=None, peers=None)

    def at(*nodes):
        return [f"{n.host}:8002" for n in nodes]

    for node in net.nodes:
        node.config["entrypoint"] = at(old)
    spare.config["entrypoint"] = at(old, (peers + [new])[0])
    new.config["entrypoint"] = at((peers + [new if CONTROL else old])[0])

    def delegate(to, last=3900):
        vault, file = validator.write(net.folder / "validator.json"), to.folder / f"d{last}.json"
        terms = "--to", to.key.text, "--chain-version", CHAIN, "--last-slot", last
        run(net.binary, "delegate", "--identity", vault, *terms, file).check_returncode()
        to.config |= dict(delegation=str(file), spares=[spare.key.text])
        spare.config |= dict(delegation=str(file), primary=validator.text)

    delegate(old)
    await net.start([old] + peers)
    await net.start([spare])
    user, to = Consumer(spare), [(peers + [old])[0]]
    chain(net, to)
    await until(lambda: len(user.blocks) >= 3, 10)
    if CONTROL:
        await old.stop(signal.SIGTERM)
    if opt("failover", 0):
        assert await spare.set_identity(old.key)
        await sleep(3)
    if opt("own", 1):
        new.key, new.config["spares"] = validator, [spare.key.text]
    else:
        delegate(new)
    await new.start()
    if not await within(new.ready, 30):
        net.say("new:", await why_not_ready(new))
        return True
    if not await within(lambda: has_role(new, "member"), 10):
        net.say("set-identity:", await new.role(), bool(await new.set_identity(new.key)))
    if opt("failover", 0):
        net.say("drops the key:", bool(await spare.set_identity(spare.key)))
    net.say("reload:", await spare.reload())
    to[0] = (peers + [new])[0]
    await sleep(2)
    slot = max(net.signed)
    has_block = await within(lambda: slot in user.blocks, 25)
    net.say(user.account(net.signed), "|", await why_not_ready(spare) or "ready")
    net.say(
        "new:",
        await place(new),
        "spare:",
        await place(spare),
        "old:",
        await old.role(),
        await why_not_ready(old) or "ready",
    )
    return not has_block


main(case)
