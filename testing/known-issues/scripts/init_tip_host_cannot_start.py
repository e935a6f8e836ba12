"""`init --tip host`, for a host that calls SetEpoch (docs/epochs.md From the host), must give a
config that starts.

control=1: the same settings as flags of `run`.
"""

import subprocess

from rigs.basics import CHAIN, CONTROL, sleep
from rigs.cluster import main
from rigs.commands import cli


async def case(net):
    flags = f"--tip host --chain-version {CHAIN} --genesis-unix-ms {net.genesis_ms}".split()
    flags += ["--listen", "127.0.0.1:8002", "--log-limit", "64MiB"]
    code, out, _ = await cli(net, "init", net.folder, *flags)
    assert code == 0
    words = (
        [*flags, "--data-dir", net.folder / "data"]
        if CONTROL
        else ["--config", net.folder / "keelway.toml"]
    )
    node = subprocess.Popen([net.binary, "run", *words])
    await sleep(3)
    net.say("exit code:", node.poll())
    return node.poll() is not None


main(case)
