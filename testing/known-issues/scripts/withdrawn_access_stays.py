"""An operator withdraws access from a running member, and reloads.
`key`: the only key is taken out of `observer-keys`, which leaves `[]`. Exit 1 if the reload
succeeds and that key or a stranger then gets a place. The control leaves another key in the
list.
`token`: the host's token file gets a new token. Exit 1 if the reload succeeds, names no restart,
and the old token still sets the root. The control restarts the node.

Options: what=key
"""

import json
import signal
import socket

from rigs.api import fields, number_field
from rigs.basics import CONTROL, opt
from rigs.blocks import Key
from rigs.chains import leaders
from rigs.cluster import main
from rigs.http2 import call_over_tcp
from rigs.observers import ask_for_place


async def case(net):
    leaders(net, 4, 4)
    net.flags = dict(log_limit="64MiB")
    node, peer = net.members(2)
    config, token, old = net.folder / "node.toml", net.folder / "host.token", "a" * 32
    token.write_text(old)

    def allow(*names):
        return config.write_text(
            f"observers = 4\nobserver-keys = {json.dumps([Key(n).text for n in names])}\n"
        )

    allow("customer")
    node.flags = dict(config=config, api_listen=f"{node.host}:8010", api_host_token_file=token)
    await net.start([node, peer])

    async def asks(name):
        answer = await ask_for_place(node, Key(name))
        return dict(place=answer[0] == 1, peers_address=socket.inet_aton(peer.host) in answer)

    def steers():
        return call_over_tcp(node, "SetRoot", number_field(1, net.tip() - 5), old, 5)

    assert (
        (await asks("customer"))["place"]
        and not any((await asks("stranger")).values())
        and await steers()
    )
    if opt("what", "key") == "key":
        allow(*["other"] * CONTROL)
        net.say("reload:", reload := bool(await node.call("Reload")))
        answers = {name: await asks(name) for name in ("customer", "stranger")}
        net.say(answers)
        return reload and any(it["place"] for it in answers.values())
    token.write_text("b" * 32)
    reload = await node.call("Reload")
    net.say("reload:", reload and fields(reload).get(3, "no restart is named"))
    if CONTROL:
        await node.stop(signal.SIGTERM)
        await net.start([node])
    net.say("the old token sets the root:", works := bool(await steers()))
    return works and reload and 3 not in fields(reload)


main(case)
