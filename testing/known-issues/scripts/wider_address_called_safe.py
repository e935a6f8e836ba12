"""`metrics` goes from one IP address to 0.0.0.0, and another node has that port on another address.
Control: the other node serves no metrics.

Exit 1 if `keelway status` calls a restart safe, and the node does not come up.
"""

import asyncio
import json
import signal
import subprocess

from rigs.basics import CHAIN, CONTROL, sleep, until, within
from rigs.chains import chain, leaders
from rigs.cluster import main


async def case(net):
    leaders(net, 5)
    net.flags = dict(log_limit="64MiB", owners=1)
    a, b = net.members(2)
    path = a.folder / "keelway.toml"
    config = net.flags | dict(
        listen=f"{a.host}:8002",
        schedule=net.folder / "schedule.json",
        chain_version=CHAIN,
        genesis_unix_ms=net.genesis_ms,
        data_dir=a.data,
        peers=net.folder / "peers.txt",
        identity=a.key.write(a.folder / "key.json"),
    )

    def save(metrics):
        lines = (
            f"{name.replace('_', '-')} = {json.dumps(value, default=str)}\n"
            for name, value in (config | dict(metrics=metrics)).items()
        )
        path.write_text("".join(lines))

    def start():
        log = (a.folder / "log").open("a")
        a.process = subprocess.Popen([net.binary, "run", "--config", path], stderr=log)

    def command(name):
        words = [net.binary, name, "--config", path]
        return asyncio.to_thread(subprocess.check_output, words, text=True)

    save(f"{a.host}:9102")
    start()
    b.flags["metrics"] = None if CONTROL else f"{b.host}:9102"
    await net.start([b])
    await until(a.ready, 30)
    chain(net, [a, b])
    await sleep(2)
    save("0.0.0.0:9102")
    await command("reload")
    turn = next(it for it in (await command("status")).splitlines() if it.startswith("turn"))
    await a.stop(signal.SIGTERM)
    start()
    # A start waits 30 s for a port.
    is_up = await within(lambda: a.call("Status"), 35)
    net.say(turn, "|", (a.folder / "log").read_text().splitlines()[-1])
    await a.stop()
    net.crashes.clear()
    return turn.endswith("; safe to restart") and not is_up


main(case)
