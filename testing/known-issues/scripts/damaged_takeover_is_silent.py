"""A spare takes over, and is stopped. One bit of its `takeover` file flips (how=bit), or the file
is cut short (how=cut).

Exit 1 if the next start undoes the failover, and neither it nor `log verify` names the file.
control=1 damages nothing.
"""

import signal
import subprocess

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.chains import broadcast
from rigs.cluster import main
from rigs.commands import Box, run_command


async def case(net):
    L = Key("l")
    net.schedule(lambda s: L)
    ns = [Box(net, f"n{i}") for i in range(3)]
    P = ns[0]
    S = Box(net, "s", primary=P.key.text)
    P.config["spares"] = [S.key.text]
    for n in ns + [S]:
        n.peers.write_text("".join(f"{m.key.text} {m.host}:8002 100\n" for m in ns))
    await net.start(ns)
    await net.start([S])
    broadcast(net, lambda: ns[1:], sets=1, k=4)
    await sleep(2)
    await P.stop()
    assert (await S.take(P.key))[0] == 0
    await sleep(3)
    assert await S.role() == "member"
    await S.stop(signal.SIGTERM)
    file = S.data / "takeover"
    data = bytearray(file.read_bytes())
    if not opt("control", 0):
        if opt("how", "bit") == "bit":
            data[90] ^= 1
        else:
            del data[90:]  # as a restore that ran out of room leaves it
        file.write_bytes(data)
    verify = await run_command(net.binary, "log", "verify", "--config", S.toml)
    (S.folder / "log").write_text("")
    S.save()
    S.process = subprocess.Popen(
        [net.binary, "run", "--config", S.toml], stderr=(S.folder / "log").open("a")
    )
    await sleep(8)
    role, log = await S.role(), (S.folder / "log").read_text()
    named = "takeover" in log
    net.say(
        "verify:",
        verify[0],
        verify[1].splitlines()[-1],
        "| role:",
        role,
        "| ready:",
        await S.ready(),
        "| the start names the file:",
        named,
    )
    return role != "member" and not (named and verify[0] == 1)


main(case)
