"""An embedded node's write hangs (strace holds it up), `health` says so, and the host
(stop_waits_for_hung_write.rs) calls `stop`.

Exit 1 if `stop` has not returned 30 s later; the manual says that it returns an error. In the
control no write hangs.
"""

import asyncio
import subprocess
from pathlib import Path

from rigs.basics import opt, sleep
from rigs.builds import program
from rigs.cluster import main

HOST = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    host = await asyncio.create_subprocess_exec(
        HOST, net.folder / "data", stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    await host.stdout.readline()
    await sleep(2)
    calls = "pwrite64,pwritev,pwritev2,io_submit,fdatasync,fsync"
    if not opt("control", 0):
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-qq",
                "-o",
                "/dev/null",
                "-p",
                str(host.pid),
                "-e",
                f"trace={calls}",
                "-e",
                f"inject={calls}:delay_enter=60s",
            ]
        )
        await sleep(1)
    host.stdin.write(b"\n")
    health = (await asyncio.wait_for(host.stdout.readline(), 10)).decode().strip()
    assert ("Ok" in health) == bool(opt("control", 0)), health
    try:
        said = (await asyncio.wait_for(host.stdout.readline(), 30)).decode().strip()
    except TimeoutError:
        said = None
    net.say(health, "|", said or "`stop` has not returned after 30 s")
    return not said


main(case)
