"""A member's host submits signed blocks of 40 MB, 12 sets in a call and six calls at a time.
Three do for a fast host, but three Python processes need a whole slot just to send a block.

Exit 1 if the middle one of five takes longer than a slot of peak load. control=1 has 4 MB blocks.
"""

import multiprocessing
import sys
import time

from rigs.load import Api, Net, Sets, opt

SETS, SETS_PER_CALL, CALLS, SLOT_S = 130 if opt("control", 0) else 1298, 12, 6, 0.2


def request(block: Sets, first: int) -> bytes:
    numbers = range(first * block.per, min(first + SETS_PER_CALL, SETS) * block.per)
    fragments = map(block.frag, numbers)
    return b"".join(bytes([10, len(it) & 127 | 128, len(it) >> 7]) + it for it in fragments)


def submit(requests: list[bytes], start, times) -> None:
    api = Api(node.sock)
    start.wait()
    began = time.monotonic()
    is_taken = all(api.call("SubmitFragments", one) for one in requests)
    times.put((began, time.monotonic(), is_taken))


net = Net(4, args=["--log-limit", "256MiB"])
for node in net.nodes:
    node.upload = " upload=25Gbit"
net.write_peers(net.dir + "/peers.txt")
for node in net.nodes:
    node.start()
for node in net.nodes:
    node.ready()
node, seconds, processes = net.nodes[0], [], multiprocessing.get_context("fork")
for slot in [slot for slot in range(960, 1000) if net.key(slot) is node.key][:5]:
    block = Sets(node.key, slot, SETS, poff=500)
    requests = [request(block, first) for first in range(0, SETS, SETS_PER_CALL)]
    start, times = processes.Barrier(CALLS), processes.SimpleQueue()
    for call in range(CALLS):
        processes.Process(target=submit, args=(requests[call::CALLS], start, times)).start()
    began, ended, taken = zip(*(times.get() for _ in range(CALLS)), strict=True)
    assert all(taken)
    seconds.append(round(max(ended) - min(began), 3))
print("seconds for each block:", seconds)
sys.exit(int(sorted(seconds)[2] > SLOT_S))
