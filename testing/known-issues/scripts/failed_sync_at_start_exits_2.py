"""A sync that fails during a start must not give exit 2, after which systemd gives up.

control=1: the sync fails once the node runs. error=ENOSPC: it fails as on a full thin volume.
"""

import subprocess

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import main
from rigs.commands import Box, has_ended, last_said


async def case(net):
    node = Box(net, "node", peers=None, owners=1, log_limit="8MiB")
    net.schedule(lambda slot: node.key)
    assert await node.start()
    net.lead([node])
    fault = f"inject=fdatasync:error={opt('error', 'EIO')}"
    strace = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", fault]
    if CONTROL:
        subprocess.Popen([*strace, "-p", str(node.process.pid)])
    else:
        await node.stop()
        words = [*strace, net.binary, "run", "--config", node.toml]
        node.process = subprocess.Popen(words, stderr=(node.folder / "log").open("a"))
    await until(lambda: has_ended(node), 20)
    code = node.process.returncode
    net.say("exit", code, last_said(node))
    assert await node.start() and await within(node.ready, 20), "the fault did not pass"
    return code != 1


main(case)
