"""`status` must not call a restart safe that loses the takeover.

A delegated primary dies, and its spare takes over with the validator's key. Then the delegation is
renewed, and the spare gets the new file, as every spare should. control=1: it is not renewed.
remedy=1: the spare then takes over with the delegate's key, which ends the warning.
Otherwise the start must be refused. Deleting the file `takeover` then makes the node a spare.
kept=1: the operator takes the delegation out instead, and the takeover must last.
"""

import signal

from rigs.basics import CHAIN, CONTROL, opt, within
from rigs.blocks import Key
from rigs.cluster import Consumer, light, main
from rigs.commands import (
    Box,
    for_people,
    gets_role,
    is_refused_for_takeover,
    run,
    said,
    why_not_ready,
)


async def case(net):
    light(net)
    primary, *others = net.members(3)
    own, file = Key("node key"), net.folder / "delegation.json"

    def sign(last_slot):
        vault, new = primary.key.write(net.folder / "vault.json"), net.folder / "new.json"
        terms = "--to", own.text, "--chain-version", CHAIN, "--last-slot", last_slot
        run(net.binary, "delegate", "--identity", vault, *terms, new).check_returncode()
        new.rename(file)

    sign(10**7)
    spare = Box(net, "spare", primary=primary.key.text, delegation=str(file))
    spare.peers = net.folder / "peers.txt"
    identity = own.write(primary.folder / "own.json")
    primary.flags |= dict(spares=spare.key.text, identity=identity, delegation=file)
    net.schedule(lambda slot: others[0].key)
    await net.start([primary, *others, spare])
    net.lead(others)
    await primary.stop()
    assert (await spare.take(primary.key))[0] == 0 and await gets_role(spare, "member", 10)
    if not CONTROL:
        sign(2 * 10**7)
        net.say("reload:", await spare.reload())

    async def warnings():
        text = (await for_people(spare, "status"))[1]
        return [it for it in text.split("\n") if "restart" in it and "takeover" in it]

    assert await within(spare.ready, 20) and await spare.role() == "member"
    lines = await within(warnings, 10)
    if opt("remedy", 0):
        assert (await spare.take(own))[0] == 0 and await gets_role(spare, "member", 10)
        lines = await warnings()
    net.say(*lines)
    await spare.stop(signal.SIGTERM)
    if lines:
        if CONTROL or opt("remedy", 0) or not await is_refused_for_takeover(spare):
            return True
        if not opt("kept", 0):
            (spare.data / "takeover").unlink()
            await spare.start()
            return not await gets_role(spare, "spare", 20)
        spare.config["delegation"] = None
    await spare.start()
    consumer = Consumer(spare, "--from-slot", net.tip())
    has_blocks = await within(lambda: len(consumer.blocks) > 10, 40)
    net.say(len(consumer.blocks), "blocks;", await spare.role(), await why_not_ready(spare))
    net.say(*said(spare, "took over"))
    return not has_blocks


main(case)
