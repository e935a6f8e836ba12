"""how=spares: a reload must apply `spares` or name it, also while the config is ready for a move
from `peers` to `entrypoint`.
how=secret: `--rpc URL URL` must not print the second URL's secret.
how=blame: `status` of an observer whose upstream is down must not blame a validator that never
set the tip.
control=1 leaves `peers` alone, repeats the flag, or keeps the upstream up.
"""

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.commands import cli, report
from rigs.configs import configure, launch, listed


async def case(net):
    how, leader = opt("how", "spares"), Key("leader")
    first, second = members = net.members(2)
    net.schedule(lambda slot: leader)
    if how == "secret":
        code, out, error = await cli(
            net,
            "run",
            "--data-dir",
            first.data,
            "--rpc",
            "http://127.0.0.1:8899",
            *["--rpc"] * CONTROL,
            "http://127.0.0.1:8898/MY-API-KEY",
            patience=2,
        )
        net.say(code, error.splitlines()[0])
        return "MY-API-KEY" in out + error
    for member in members:
        configure(member, **listed(member), observers=1)
        assert await launch(member)
    node = Node(net, "node")
    if how == "blame":
        configure(node, upstream=f"{first.key.text}@{first.host}:8002")
        assert await launch(node) and await within(node.ready, 20)
        if not CONTROL:
            await first.stop()
        await sleep(6)
        blame = [f for f in (await report(node))["findings"] if f["name"] == "silent_host"]
        net.say(blame)
        return blame
    configure(
        first,
        spares=node.key.text,
        **{} if CONTROL else dict(peers=None, entrypoint=f"{second.host}:8002"),
    )
    code, out, _ = await cli(net, "reload", "--config", first.config)
    configure(node, **listed(node), primary=first.key.text)
    assert await launch(node)
    is_admitted = await within(node.ready, 10)
    net.say(f"reload exits {code} with {out!r}; the spare is admitted: {is_admitted}")
    return code == 0 and "spares" not in out and not is_admitted


main(case)
