"""A node's standard error is a pipe that another program writes to as well. Its reader is slow,
the node logs reloads, and then the reader stops.

Exit 1 if the node has not ended 20 s after SIGTERM. control=1: the other program fills the pipe
only before the reader starts, and then ends.
"""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

from rigs.basics import opt, sleep, within
from rigs.chains import leaders
from rigs.cluster import Node, main


async def case(net):
    node = Node(net, "node", log_limit="64MiB")
    leaders(net)
    os.mkfifo(node.folder / "log")
    pipe = os.open(node.folder / "log", os.O_RDWR)
    await net.start([node])
    pid = node.process.pid
    other = subprocess.Popen(["yes", "a line of another program"], stdout=pipe)
    await sleep(0.5)
    if opt("control", 0):
        other.kill()
        other.wait()
    os.set_blocking(reader := os.open(node.folder / "log", os.O_RDONLY), False)
    reads = 0
    while reads < 200:
        reads += 1
        os.kill(pid, signal.SIGHUP)
        await sleep(0.03)
        with contextlib.suppress(BlockingIOError):
            os.read(reader, 4096)
        await sleep(0.03)
        if "pipe_write" in Path(f"/proc/{pid}/wchan").read_text():
            break
    node.process.terminate()
    has_ended = await within(lambda: node.process.poll() is not None, 20)
    net.say(f"the reader stopped after {reads} reads; the node ended:", has_ended)
    if not has_ended:
        net.say("it still answers Status:", bool(await node.call("Status")))
        other.kill()
        os.read(reader, 1 << 16)
        net.say(
            "once the pipe is read, it ends:",
            await within(lambda: node.process.poll() is not None, 5),
        )
    return not has_ended


main(case)
