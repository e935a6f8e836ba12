"""A member's host submits a signed 40 MB block, a set in each call, and waits for each answer.

Exit 1 if the middle one of three blocks takes longer than a slot. control=1 has 4 MB blocks.
"""

import sys
import time

from rigs.load import Api, Net, Sets, opt

SETS, SLOT_S = 130 if opt("control", 0) else 1298, 0.4


def request(block: Sets, number: int) -> bytes:
    fragments = map(block.frag, range(number * block.per, (number + 1) * block.per))
    return b"".join(bytes([10, len(it) & 127 | 128, len(it) >> 7]) + it for it in fragments)


net = Net(3, args=["--log-limit", "1GiB"])
net.up()
node = net.nodes[0]
api, seconds = Api(node.sock), []
for slot in [slot for slot in range(980, 1000) if net.key(slot) is node.key][:3]:
    block = Sets(node.key, slot, SETS, poff=500)
    requests = [request(block, number) for number in range(SETS)]
    began = time.monotonic()
    assert all(api.call("SubmitFragments", one) for one in requests)
    seconds.append(round(time.monotonic() - began, 2))
print("seconds for each block:", seconds)
sys.exit(int(sorted(seconds)[1] > SLOT_S))
