"""The log is sound and cleanly stopped. At each of four starts, the drive gets one bit of the
newest checkpoint wrong, once: in its first read, then its second, and so on.

  control=1  every read is right

Exit 1 if a start refuses the log.
"""

import os
import signal

from rigs.basics import CONTROL
from rigs.chains import leaders, send_next
from rigs.cluster import Node, main
from rigs.commands import starts, verify
from rigs.disks import Drive
from rigs.log_files import segments


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="32MiB")
    node, refused = Node(net, "n0"), []
    with Drive(node, 64) as drive:
        await net.start([node])
        await send_next(net, [node], 3)
        for nth in range(1, 5):
            await node.stop(signal.SIGTERM)
            path = segments(node)[0]
            head = path.read_bytes()[:4096]
            drive.tell("mark", head[:16].hex())
            with path.open("r+b") as file:
                file.write(head)
                file.flush()
                os.fsync(file.fileno())  # The same bytes, which show the drive the place.
            drive.tell("flip", 0 if CONTROL else nth)
            refused += [nth] * (not await starts(node))
            drive.tell("flip", 0)
        assert verify(node).returncode == 0
    net.say("refused after a wrong bit in read", refused)
    return refused


main(case)
