"""The quick start, with an epoch of 25 slots. The next epoch is added after the first has run out,
as the page allows.

Exit 1 if `keelway status` fails 10 s later. The control adds it before.
"""

import os
import subprocess

from rigs.basics import now, opt, sleep
from rigs.cluster import main
from rigs.commands import run_command


async def case(net):
    os.chdir(net.folder)
    os.mkdir("schedules")
    genesis = int(now()) * 1000

    async def keelway(*words):
        code, out, err = await run_command(net.binary, *words)
        assert code == 0, err
        return out

    await keelway("testnet", "schedule", "schedules/0.json", "--slots", 25)
    for n in (1, 2, 3):
        out = await keelway(
            "init",
            f"n{n}",
            "--listen",
            f"127.0.0.1:810{n}",
            "--peers",
            "peers.txt",
            "--schedule",
            "schedules",
            "--chain-version",
            4242,
            "--genesis-unix-ms",
            genesis,
            "--log-limit",
            "256MiB",
        )
        with open("peers.txt", "a") as list:
            print(out.split("peer lists: ")[1].split()[0], f"127.0.0.1:810{n} 100", file=list)
    for n in (1, 2, 3):
        subprocess.Popen(
            [net.binary, "run", "--config", f"n{n}/keelway.toml"], stderr=subprocess.DEVNULL
        )
    subprocess.Popen(
        [net.binary, "testnet", "lead", "--config", "n1/keelway.toml", "--withhold-every", "25"],
        stderr=subprocess.DEVNULL,
    )
    await sleep(4 if opt("control", 0) else 14)
    await keelway("testnet", "schedule", "schedules/1.json", "--first-slot", 25)
    for n in (1, 2, 3):
        await keelway("reload", "--config", f"n{n}/keelway.toml")
    await sleep(20 if opt("control", 0) else 10)
    code, out, _ = await run_command(net.binary, "status", "--config", "n3/keelway.toml")
    print("status exits", code, [line for line in out.splitlines() if line.startswith("FAIL")])
    return code != 0


main(case)
