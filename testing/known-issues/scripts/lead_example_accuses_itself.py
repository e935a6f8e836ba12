"""The `lead` example leads a chain's first block. The node restarts, and the example is run for
the next slot without a parent.

Exit 1 if it signs that block, so that the node logs a `parent_root` proof against the leader.
The control leaves out the restart, and the example refuses.
"""

import signal
import subprocess

from rigs.basics import opt, sleep
from rigs.blocks import Key
from rigs.builds import CHECKOUT, program
from rigs.cluster import Consumer, Node, main

LEAD = program(CHECKOUT / "crates/keelway/examples/lead.rs")


async def case(net):
    key, node = Key("a"), Node(net, "n", log_limit="64MiB")
    net.schedule(lambda slot: key)
    await net.start([node])
    tail, slot = Consumer(node), net.tip()
    (net.folder / "block").write_bytes(bytes(1000))

    def lead(slot):
        return subprocess.run(
            [LEAD, node.data, key.write(net.folder / "key"), str(slot), net.folder / "block"],
            capture_output=True,
            timeout=20,
        ).returncode

    assert lead(slot) == 0
    if not opt("control", 0):
        await node.stop(signal.SIGTERM)
        await net.start([node])
    code = lead(slot + 1)
    await sleep(1)
    conflicts = [
        (e["slot"], e["kind"], len(e["proof"])) for e in tail.events if e["event"] == "conflict"
    ]
    net.say(f"exit code {code}; conflicts (slot, kind, fragments of proof): {conflicts}")
    return conflicts


main(case)
