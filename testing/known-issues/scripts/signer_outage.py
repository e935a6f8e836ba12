"""An embedded member keeps its key in a remote `Signer`, which has an outage.

how=fail: it gives no valid signature while the node starts, and then works again. Exit 1 if the
node is not a ready member, to which its peers relay, within 60 s.
how=hang: it waits while the node runs. Exit 1 if the node's gRPC consumers stop getting the blocks
that come by UDP, or `SetTip` gets no answer.
In the control the signer works throughout. Options: owners=1
"""

import json
from pathlib import Path

from rigs.basics import CONTROL, now, opt, until, within
from rigs.builds import program
from rigs.chains import chain
from rigs.cluster import Consumer, main
from rigs.commands import for_people, why_not_ready
from rigs.joining import Epochs, cluster
from rigs.readers import Program

HOST = program(Path(__file__).with_name("signer_host.rs"))


async def case(net):
    *peers, node = nodes = cluster(net, 4)
    Epochs(net, 1000, lambda _: {n.key: 10 for n in nodes}, lambda slot: nodes[slot % 4].key)
    await net.start(peers)
    how, switch, config = opt("how", "fail"), net.folder / "switch", net.folder / "node.toml"
    flags = node.flags_of_net() | node.flags | dict(identity=None, owners=opt("owners", 1))
    flags["entrypoint"] = [flags["entrypoint"]]
    config.write_text(
        "".join(
            f"{name.replace('_', '-')} = {json.dumps(value, default=str)}\n"
            for name, value in flags.items()
            if value is not None
        )
    )
    switch.write_text("fail" * (how == "fail" and not CONTROL))
    host = Program(net, "host", HOST, config, node.flags["identity"], switch)
    assert await within(lambda: node.call("Status"), 20), host.errors()
    node.process, node.started = host.process, now()

    if how == "fail":
        assert CONTROL or await within(lambda: host.lines.count(["sign", "fail"]) >= 4, 20)
        switch.write_text("")
        net.lead(peers)

        async def has_joined():
            status = (await peers[0].command("status"))[1][0]
            return await node.ready() and status["peers"]["connected"] == 3

        joined = await within(has_joined, 60)
        net.say("joined:", joined, await node.role(), await why_not_ready(node))
        for it in (node, peers[0]):
            print((await for_people(it, "status"))[1] * opt("show", 0))
        return not joined

    await until(node.ready, 30)
    tail = Consumer(node)
    chain(net, nodes)
    await until(lambda: len(tail.blocks) > 5, 20)
    if not CONTROL:
        switch.write_text("hang")
        await until(lambda: ["sign", "hang"] in host.lines, 120)
    net.say("the signer", "works" if CONTROL else "waits")
    had, answers = len(tail.blocks), len(host.lines)
    goes_on = await within(lambda: len(tail.blocks) > had + 10, 20)
    tip = await node.set_tip(net.tip())
    net.say(
        f"{len(tail.blocks) - had} more blocks; SetTip answered: {tip is not None};",
        f"the host printed {len(host.lines) - answers} more lines",
    )
    return not goes_on or tip is None


main(case)
