"""The last release writes gigabytes, and this build opens them. In the folder above, run:

    PYTHONPATH=. python3 tools/large_old_folder.py KEELWAY [gib=4] [memory=256] [k=32] [crash=1]

The log has wrapped, and a slot is open. `k` is the size of its sets, and `memory` the limit in MiB.
Exit 1 unless each of the release's cursors gives the events that followed it then, the open slot
completes, the node stays within its memory, and `log verify` passes.
"""

import signal
from pathlib import Path

from rigs.basics import FIRST, now, opt, until, within
from rigs.big_blocks import Big, put
from rigs.blocks import Key
from rigs.builds import LAST_RELEASE, release
from rigs.cluster import Consumer, Node, main
from rigs.commands import verify

OLD_BINARY = release(LAST_RELEASE)
GIB, MEMORY_MIB, K = opt("gib", 4), opt("memory", 256), opt("k", 32)
FRAGMENTS_PER_BLOCK = 16_000
COMPARED = "seq", "event", "slot", "start", "root", "id", "unix_us"


def meaning(events):
    """A block has a hash only for one who has seen all of its ranges."""
    return [[*map(it.get, COMPARED), "root" in it and it["sha256"]] for it in events]


async def case(net):
    leader = Key("leader")
    net.schedule(lambda _: leader)
    net.flags |= dict(tip="host", log_limit=f"{GIB}GiB", memory_limit=f"{MEMORY_MIB}MiB")
    new_binary, net.binary, node = net.binary, OLD_BINARY, Node(net, "n0")
    await node.start()
    await node.set_tip(FIRST)
    first, block = Consumer(node), None
    for slot in range(FIRST, FIRST + int(1.1 * (GIB << 20)) // FRAGMENTS_PER_BLOCK):
        await node.set_tip(slot)
        block = Big(net.leader[slot], slot, block, FRAGMENTS_PER_BLOCK // K, k=K)
        assert await put(node, block, 30)
        block.forget()
        await until(lambda: slot - 2 < FIRST or slot - 2 in first.blocks, 30)
    last = Big(net.leader[slot + 1], slot + 1, block, 2)
    await node.submit(last.sets[0].fragments)
    await until(lambda: slot in first.blocks, 30)
    await until(lambda: any(it.get("slot") == last.slot for it in first.events[-9999:]), 30)
    await first.stop()
    await node.stop(signal.SIGKILL if opt("crash", 0) else signal.SIGTERM)

    net.binary, began, faults = new_binary, now(), []
    await node.start()
    await until(node.ready, 60)
    net.say(f"{len(first.events)} events; ready after {now() - began:.1f} s")
    await node.submit(last.sets[1].fragments)
    for share in (0.4, 0.7, 0.99, 1):
        count = int(share * len(first.events))
        user = Consumer(node, "--cursor", first.events[count - 1]["cursor"])
        is_done = await within(lambda: last.slot in user.blocks, 120)
        await user.stop()
        wanted = meaning(first.events[count:])
        faults += [f"from {share}"] * (not is_done or meaning(user.events)[: len(wanted)] != wanted)
        net.say(f"{len(wanted)} events, then", [it["event"] for it in user.events[len(wanted) :]])
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    peak_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
    await node.stop(signal.SIGTERM)
    verified = verify(node)
    net.say(f"at most {peak_mib} MiB of {MEMORY_MIB}", verified.stdout, verified.stderr, faults)
    return faults or peak_mib > MEMORY_MIB or verified.returncode


main(case)
