"""After a clean stop, the last stretch of the newest segment's commits reads as zeros. The file
keeps its length, and its ring of witnesses is sound.

  kib=128    how much is zeroed. It must take more commits than the ring has witnesses
  control=1  only 32 KiB are

Exit 1 if nothing names the damage: `log verify` exits 0, and the node starts and has forgotten
events that a consumer had.
"""

import os
import signal

from rigs.basics import CONTROL, opt, sleep, spans, until, within
from rigs.blocks import flat
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.commands import said, starts, verify
from rigs.log_files import commit_heads, segments
from rigs.readers import Reader


async def case(net):
    leaders(net, 4)
    node = Node(net, "n0")
    await net.start([node])
    first = net.tip() + 1
    tail = Reader(node, "tail", "--from-slot", first)
    await send_next(net, [node], 24, sets=1, k=4)
    await until(lambda: tail.has(net.head), 5)
    await sleep(2)
    tail.stop()
    await node.stop(signal.SIGTERM)
    path, size = segments(node)[0], (32 if CONTROL else opt("kib", 128)) << 10
    end = commit_heads(path)[-1][0] + 4096
    with path.open("r+b") as file:
        file.seek(end - size)
        file.write(bytes(size))
        file.flush()
        os.fsync(file.fileno())
    verified = verify(node)
    net.say(
        "`log verify` exits", verified.returncode, "and says:", verified.stdout.splitlines()[-1:]
    )
    if not await starts(node):
        return verified.returncode == 0
    net.say("warnings:", said(node, "WARN") + said(node, "ERROR"))
    again = Reader(node, "tail", "--from-slot", first)
    for block in net.signed.values():
        net.send(flat(block), [node])
    await within(lambda: all(map(again.has, net.signed.values())), 5)
    old, new = (
        {e["slot"]: e["seq"] for e in it.events if e["event"] == "range"} for it in (tail, again)
    )
    twice = [slot for slot in old if new.get(slot, old[slot]) != old[slot]]
    net.say(
        f"once their fragments have come again, {len(twice)} of {len(old)} sets are emitted "
        f"under new numbers: slots {spans(twice)}"
    )
    return twice


main(case)
