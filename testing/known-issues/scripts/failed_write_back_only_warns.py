"""A crash tears a set. It comes again, and its write-back (`RWF_DSYNC`) fails. Needs strace.

Exit 1 if the node runs on (D4). With control=1 nothing is torn, and a commit's sync fails.
"""

import subprocess

from rigs.basics import CONTROL, sleep, until, within
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.log_files import commits, flip, segments


def logged_sets(node):
    records = [it for _, records in commits(segments(node)[0])[0][1:] for it in records]
    return [at for _, _, at, size in records if size > 10_000]


async def tear(net, node):
    await net.start([node])
    block = net.block(net.tip() + 1)
    net.send(block.sets[1].fragments, [node])
    await until(lambda: logged_sets(node), 5)
    await node.stop()
    if not CONTROL:
        flip(segments(node)[0], logged_sets(node)[-1] + 1000)
    await net.start([node])
    assert CONTROL or (node.data / "log/torn").exists(), "no set is torn"
    await sleep(2)
    return block


async def case(net):
    leaders(net)
    node = Node(net, "n0", log_limit="64MiB", owners=1)
    block = await tear(net, node)
    # The open slot's timer is logged now and then, and that commit must not take the fault.
    count = len(commits(segments(node)[0])[0])
    await until(lambda: len(commits(segments(node)[0])[0]) > count, 20)
    await sleep(0.7)
    call = "fdatasync" if CONTROL else "pwritev2"
    words = f"strace -f -o /dev/null -e trace={call} -e inject={call}:error=EIO:when=1 -p"
    tracer = subprocess.Popen([*words.split(), str(node.process.pid)], stderr=subprocess.PIPE)
    tracer.stderr.readline()
    await sleep(0.05)
    net.send(block.sets[0 if CONTROL else 1].fragments, [node])
    await within(lambda: node.process.poll() is not None, 4)
    said = (node.folder / "log").read_text()
    print("exit code", node.process.poll(), *said.splitlines()[-2:], sep="\n")
    assert "Input/output error" in said, "no sync failed"
    return node.process.poll() != 1


main(case)
