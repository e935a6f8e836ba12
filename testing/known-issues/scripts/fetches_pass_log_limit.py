"""Two members get 40 MB blocks. One has a full log of 400 MiB, and is asked for four older blocks
that only its peer holds, through `keelway fetch`. Control: no fetch.

Exit 1 if its folder, with the unlinked files that it holds open, passes log-limit by over 10
MiB (storage.md's allowance for commits).
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.load import opt
from rigs.load_faults import Cluster

net = Cluster(2, lead_in=3, args=["--window-behind", "3"])
a, b = net.nodes
a.args += ["--log-limit", "2GiB"]
b.args += ["--log-limit", "400MiB"]
net.up()
net.watch(0.02)
net.feed(range(1000, 1020), 1298)
time.sleep(1)
before = b.disk >> 20
got = (
    []
    if opt("control", 0)
    else list(
        ThreadPoolExecutor(4).map(
            lambda x: (
                b.cli("fetch", str(x), net.blocks[x].id.hex(), "--out", f"{net.dir}/{x}").returncode
            ),
            range(1000, 1004),
        )
    )
)
net.stop = True
print(
    f"fetches {got}; the folder's peak was {before} MiB before, and {b.disk >> 20} MiB with "
    "them, of 400"
)
sys.exit(2 if any(got) else int(b.disk >> 20 > 410))
