"""A disk of 400 MiB has 40 MiB free. The rest is in DATA/old-1, where `log reset` leaves an old
log.

Exit 1 if `doctor` says that a log of 300 MiB has room, or `init` sets a `log-limit` above the
free room. The control has the old log beside the data folder.
"""

import json
import shutil
import subprocess

from rigs.basics import opt
from rigs.cluster import main
from rigs.commands import run_command


async def case(net):
    disk = net.folder / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "none", disk], check=True)
    data = disk / "data"
    old = (disk if opt("control", 0) else data) / "old-1" / "log"
    data.mkdir()
    old.mkdir(parents=True)
    subprocess.run(["fallocate", "-l", "360M", old / "0000000000.segment"], check=True)
    free = shutil.disk_usage(disk).free >> 20
    lines = (
        await run_command(
            net.binary, "doctor", "--json", "--data-dir", data, "--log-limit", "300MiB"
        )
    )[1].splitlines()
    room = next(f for f in map(json.loads, lines) if f["name"] == "disk_room")
    net.say(f"{free} MiB are free; doctor:", room["level"], room["detail"])
    assert (await run_command(net.binary, "init", net.folder / "node", "--data-dir", data))[0] == 0
    limit = next(
        line
        for line in (net.folder / "node" / "keelway.toml").read_text().splitlines()
        if line.startswith("log-limit")
    )
    net.say("init:", limit)
    return room["level"] == "ok" or int(limit.split('"')[1].removesuffix("MiB")) > free


main(case)
