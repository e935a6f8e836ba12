"""A validator moves to a new node key, as docs/delegation.md says: it delegates to a new key,
starts a node with both, and gives its spare the new file. The old node is still running.

Exit 1 if the spare has not followed the new member, and so lacks its blocks, `wait` seconds later.
Control: the old node is stopped first.
Options: wait=20 open=1 (no peer list) restart=1 (the spare is restarted as well) control=1
"""

import signal

from rigs.basics import CHAIN, CONTROL, opt, sleep, until, within
from rigs.blocks import Key
from rigs.chains import chain
from rigs.cluster import Consumer, main
from rigs.commands import Box, has_role, place, run
from rigs.rpc import MockRpc


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB")
    old, b, c, spare, new = (Box(net, name) for name in ("old", "b", "c", "spare", "new"))
    keys = [validator := Key("validator"), b.key, c.key]
    net.schedule(lambda slot: keys[slot // 4 % 3])
    for node in net.nodes:
        lines = (
            f"{key.text} {at.host}:8002 100\n" for key, at in zip(keys, (old, b, c), strict=True)
        )
        node.peers.write_text("".join(lines))
    if opt("open", 0):
        net.flags |= dict(rpc=MockRpc(net).url, schedule=None, genesis_unix_ms=None, peers=None)
        for node in net.nodes:
            node.config["entrypoint"] = f"{(old if node is spare else b).host}:8002"

    def delegate(to):
        vault, file = validator.write(net.folder / "validator.json"), to.folder / "delegation.json"
        terms = "--to", to.key.text, "--chain-version", CHAIN, "--last-slot", 3900
        run(net.binary, "delegate", "--identity", vault, *terms, file).check_returncode()
        to.config |= dict(delegation=str(file), spares=[spare.key.text])
        spare.config |= dict(delegation=str(file), primary=validator.text)

    delegate(old)
    await net.start([b, old, c])
    await net.start([spare])
    user = Consumer(spare)
    chain(net, [b])
    await until(lambda: len(user.blocks) >= 3, 10)

    if CONTROL:
        await old.stop(signal.SIGTERM)
    delegate(new)
    assert (await spare.reload())[0] == 0
    await net.start([new])
    await until(lambda: has_role(new, "member"), 10)
    if opt("restart", 0):
        await spare.stop(signal.SIGTERM)
        await spare.start()
    await sleep(2)
    slot = max(net.signed)
    has_block = await within(lambda: slot in user.blocks, opt("wait", 20))
    net.say(user.account(net.signed), "| ready:", await spare.ready())
    net.say(
        f"the member is at {new.host}; the spare:", await place(spare), "old:", await old.role()
    )
    return not has_block


main(case)
