"""A delegate's spare takes over. For a lasting move its config then names the node key as
`identity`, and no `primary`. The operator renews the delegation and reloads.

Exit 1 if the reload is refused, or the node is no member after the old delegation's last slot.
Control: `primary` stays in the config. With plain=1 there is no delegation, and it only reloads.
"""

from rigs.basics import CHAIN, CONTROL, opt, until
from rigs.blocks import Key
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import Box, has_role, run


async def case(net):
    net.flags |= dict(owners=1, log_limit="64MiB")
    leaders(net)
    old, b, c, spare = (Box(net, name) for name in ("old", "b", "c", "spare"))
    validator = old.key if opt("plain", 0) else Key("validator")
    for node in net.nodes:
        keys = zip((validator, b.key, c.key), (old, b, c), strict=True)
        node.peers.write_text("".join(f"{key.text} {at.host}:8002 100\n" for key, at in keys))

    def delegate(last_slot):
        if validator is not old.key:
            vault, file = validator.write(net.folder / "validator.json"), net.folder / "grant.json"
            terms = "--to", old.key.text, "--chain-version", CHAIN, "--last-slot", last_slot
            run(net.binary, "delegate", "--identity", vault, *terms, file).check_returncode()
            old.config["delegation"] = spare.config["delegation"] = str(file)

    delegate(last_slot := net.tip() + 25)
    old.config["spares"], spare.config["primary"] = [spare.key.text], validator.text
    await net.start([old, b, c])
    await net.start([spare])
    assert (await spare.take(old.key))[0] == 0
    await until(lambda: has_role(spare, "member"), 5)
    await old.stop()

    spare.key = old.key
    if not CONTROL:
        spare.config["primary"] = None
    delegate(3900)
    code, out, error = await spare.reload()
    net.say(f"it runs with {old.key.text}; the reload exits {code}:", out.strip(), error.strip())
    await net.at(last_slot + 15)
    net.say(
        "after the old last slot it is", role := await spare.role(), "| ready:", await spare.ready()
    )
    return code != 0 or role != "member"


main(case)
