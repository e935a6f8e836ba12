"""A consumer starts at `oldest` on a log of 256 MiB that is full and has not trimmed yet, and
pauses while the node logs one more block of 2.5 MB. In a full log `oldest` leaves out the part
that is next to be trimmed (docs/consuming.md), so it must not get `too_old`. Control: the same
at the second trim.
"""

import signal
import subprocess

from rigs.basics import opt, sleep, within
from rigs.big_blocks import Big, put
from rigs.chains import lone
from rigs.cluster import main


async def case(net):
    node = await lone(net, log_limit="256MiB", tip="host")
    await node.set_tip(140)

    def oldest():
        return min(p.name for p in (node.data / "log").glob("*.segment"))

    parent, trims = None, 0
    for slot in range(1, 150):
        before, errors = slot > 1 and oldest(), net.folder / "errors"
        if slot > 60:
            tail = subprocess.Popen(
                [net.binary, "tail", "--data-dir", node.data, "--json"],
                stdout=subprocess.PIPE,
                stderr=errors.open("w"),
            )
            tail.stdout.readline()
            tail.send_signal(signal.SIGSTOP)
        parent = Big(net.leader[slot], slot, parent, 80)
        assert await put(node, parent, 10)
        parent.forget()
        await node.set_tip(140)
        if slot <= 60:
            continue
        await sleep(0.1)
        trims += oldest() != before
        if trims > opt("control", 0):
            break
        tail.kill()
        tail.wait()
    else:
        raise AssertionError("no trim")
    tail.send_signal(signal.SIGCONT)
    subprocess.Popen(["cat"], stdin=tail.stdout, stdout=subprocess.DEVNULL)
    await within(lambda: tail.poll() is not None, 4)
    net.say(f"trim {trims}, at slot {slot}: tail's exit code is {tail.poll()}", errors.read_text())
    return tail.poll() is not None


main(case)
