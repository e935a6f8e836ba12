"""One read of a sound file in the data folder fails during a start, while the node is cut off from
the holder of the newest block.

Exit 1 if the node is then ready. It may refuse to start, if it names the file.
  case=records (the first node of a cluster without a peer list)
  case=addresses (a member beside a replaced primary)    control=1 (no read fails)
"""

import signal

from rigs.basics import CONTROL, opt, until, within
from rigs.cluster import Net, Node, light, main
from rigs.joining import Epochs, cluster

FILE = opt("case", "records")


async def start_with_read_error(node: Node) -> None:
    wrapper = node.folder / "wrapper"
    fault = "" if CONTROL else "-e inject=pread64:error=EIO:when=1"
    wrapper.write_text(
        f"#!/bin/sh\nexec strace -D -f -qq --seccomp-bpf -o {node.folder}/trace "
        f'-P {node.data / FILE} -e trace=pread64 {fault} {node.net.binary} "$@"\n'
    )
    wrapper.chmod(0o700)
    await node.start(binary=wrapper, wait=0)

    async def has_started() -> bool:
        return node.process.poll() is not None or bool(await node.call("Status"))

    await until(has_started, 60)
    assert CONTROL or await until(lambda: "INJECTED" in (node.folder / "trace").read_text(), 30)


def has_stored(node: Node, word: str, count: int) -> bool:
    path = node.data / FILE
    return path.exists() and path.read_text().count(word) >= count


async def case(net: Net) -> bool:
    if FILE == "records":
        starter, *holders = nodes = cluster(net, 4)
        Epochs(net, 1000, lambda _: {it.key: 100 for it in nodes}, turn=1)
        await net.start(nodes)
        await until(lambda: has_stored(starter, "proved", 3), 60)
    else:
        light(net)
        primary, starter = net.members(2)
        net.schedule(lambda _: primary.key)
        holders = [Node(net, "spare", primary=primary.key.text)]
        primary.flags["spares"] = holders[0].key.text
        await net.start(net.nodes)
        await primary.stop()
        await until(lambda: holders[0].set_identity(primary.key), 30)
        await until(lambda: has_stored(starter, "takeover", 1), 60)
    await starter.stop(signal.SIGTERM)
    net.cut([it for it in net.nodes if it not in holders], holders)
    if FILE == "addresses":
        await primary.start()
    await start_with_read_error(starter)
    if starter.process.poll() is not None:
        starter.process = None
        return str(starter.data / FILE) not in (starter.folder / "log").read_text()
    return bool(await within(starter.ready, 10))


main(case)
