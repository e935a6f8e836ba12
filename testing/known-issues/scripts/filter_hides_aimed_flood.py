"""A forger's signatures all begin alike, so the kernel steers them to one of a node's 4 sockets.
After 1.5 s the node is stopped, for as long as fills four fifths of all its sockets.

Exit 1 if a block is lost. With control=1, the node has no filter in the kernel.
"""

import re
import signal
import subprocess
import time

from rigs.basics import CONTROL
from rigs.forgers import FIRST, forge, judge, lead, start
from rigs.load import opt, until
from rigs.load_faults import chain

RATE, SETS = opt("rate", 100_000), 40
# What the kernel charges a socket for one fragment.
PACKET_BYTES = 2304

blocks = chain(range(FIRST, FIRST + 12), SETS)
net, node = start(args=["--owners", "8", "--kernel-filter", "off" if CONTROL else "auto"])
sockets = subprocess.check_output(["ss", "-Huam", f"sport = :{node.port}"], text=True)
sizes = [int(it) for it in re.findall(r"rb(\d+)", sockets)]
pause, begin = 0.8 * sum(sizes) / PACKET_BYTES / (RATE + SETS * 64 / 0.4), net.at(FIRST)
assert len(sizes) > 1 and pause < 3, f"the sockets don't suit this load: {sizes}"
senders = [lead(net, blocks), forge(net, begin, begin + 1.6 + pause, RATE)]
until(begin + 1.5)
node.p.send_signal(signal.SIGSTOP)
until(begin + 1.5 + pause)
node.p.send_signal(signal.SIGCONT)
assert time.time() < begin + 1.5 + 1.15 * pause, "the pause took too long"
print(f"{len(sizes)} sockets; stopped for {pause:.2f} s")
judge(net, senders, may_overflow=True)
