"""how=calls: with `--tip host` and no tip yet, each poll asks for `getClusterNodes`. control=1:
the host sets tips.
how=login: a URL with a user and no password gives a basic login without its colon. control=1: it
has a password.
how=flag: a second URL after one `--rpc` is printed whole. control=1: it has its own flag.
"""

import asyncio
import base64
import subprocess

from rigs.basics import CONTROL, opt, sleep
from rigs.blocks import Key
from rigs.cluster import Node, main
from rigs.epochs import BY_RPC, SMALL, AgaveRpc, Chain


async def case(net):
    chain, how = Chain(net, [Key(f"leader{i}") for i in range(12)]), opt("how", "calls")
    rpc = await AgaveRpc(chain).start()
    if how == "flag":
        words = [
            "timeout",
            "2",
            net.binary,
            "run",
            "--listen",
            "127.0.0.1:8002",
            "--data-dir",
            net.folder / "data",
            "--rpc",
            rpc.url,
            *["--rpc"] * CONTROL,
            rpc.url + "/hidden",
        ]
        told = (
            await asyncio.to_thread(subprocess.run, words, capture_output=True, text=True)
        ).stderr
        net.say(told[:200])
        return "hidden" in told
    node = Node(
        net,
        "lone",
        rpc=rpc.url.replace("//", "//user:word@" if CONTROL else "//token@"),
        tip="host",
        **BY_RPC,
        **SMALL,
    )
    assert await node.start()

    async def host():
        while CONTROL:
            await asyncio.gather(node.set_tip(chain.tip()), sleep(0.4))

    _hosting = asyncio.ensure_future(host())
    await sleep(3)
    if how == "login":
        login = base64.b64decode(rpc.head.split("Basic ")[1].split()[0])
        net.say("login:", login)
        return b":" not in login
    rpc.calls.clear()
    await sleep(10)
    net.say("calls in 10 s:", dict(rpc.calls))
    return rpc.calls["getClusterNodes"] > 2


main(case)
