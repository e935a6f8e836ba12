"""A liar sends data fragment 1 of each of 20 sets, and a flood has the node drop them. The same
happens with fragment 5. Then it sends a set that begins at the last one's fragment 3.
Control: 10 sets.

Exit 1 if no `overlap` is reported.
"""

import socket
import sys
import time

from rigs.load import LIAR, Net, Sets, events, opt, until

count, slot = 10 if opt("control", 0) else 20, 1014
sets = Sets(LIAR, slot, count, k=8, m=8, end=False)
rival = Sets(LIAR, slot, 1, k=2, m=2, first=8 * count - 5, end=False)
floods = [Sets(LIAR, x, 1298, frm=32, keep=31) for x in range(1010, 1014)]
net = Net(bad=range(1010, 1015), lead_in=1, args=["--memory-limit", "108MiB", "--window-behind=6"])
net.up()
n, udp = net.nodes[0], socket.socket(type=socket.SOCK_DGRAM)


def of_slot(kind):
    return [e for e in events(*n.tails) if e["event"] == kind and e["slot"] == slot]


until(net.at(1000))
for position in (1, 5):
    for i in range(count):
        udp.sendto(sets.frag(16 * i + position), (n.ip, n.port))
    time.sleep(0.3)
    net.blast([floods.pop(), floods.pop()], [n], time.time(), 80000).join()
udp.sendto(rival.frag(0), (n.ip, n.port))
time.sleep(2)
drops = [e for e in of_slot("drop") if e["reason"] == "pressure"]
kinds = [e["kind"] for e in of_slot("conflict")]
print(len(drops), "drops for memory; conflicts:", kinds)
sys.exit(2 if len(drops) < 2 * count else int("overlap" not in kinds))
