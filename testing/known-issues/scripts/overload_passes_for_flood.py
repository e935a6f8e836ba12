"""A lone node without the filter shares a core with five busy programs, at an honest full load.

Exit 1 if it logs a flood of bad packets, though none was sent. With control=1, the load is light.
"""

import sys
from pathlib import Path

from rigs.basics import CONTROL
from rigs.load import opt
from rigs.load_faults import lone

net, node = lone(1, args=["--kernel-filter", "off"])
for _ in range(opt("spin", 5)):
    net.spawn(["taskset", "-c", node.cpus, "timeout", "60", "sh", "-c", "while :; do :; done"])
net.lead(range(1000, 1020), 20 if CONTROL else opt("sets", 1298), [node])
print(node.outcomes())
sys.exit(int("a flood of bad packets" in Path(net.dir, "n0.log").read_text()))
