"""A lone node shares one core with spin=3 busy programs, and gets more honest packets than it can
read. Each block would fill fifths=2 of its sockets. control=1 sends them ten times as slowly.

Exit 1 if under three of the last 100 blocks come, or of the last 20 with blocks=28,
or if it loses packets and does not say so.
"""

import re
import subprocess
import sys
import time

from rigs.load import D, L, N, opt
from rigs.load_faults import chain, facts, lone, settle

PACKET_BYTES, RATE = 2304, 25_000 if opt("control", 0) else 250_000

net, node = lone(1, args=["--owners", "1", "--window-behind", "400", "--memory-limit", "1GiB"])
sockets = subprocess.check_output(["ss", "-uamn"], text=True)
room = sum(map(int, re.findall(r"\brb(\d+)", sockets))) // PACKET_BYTES
BLOCKS = opt("blocks", 140)
blocks = chain(range(1000 - BLOCKS, 1000), max(1, room * opt("fifths", 2) // 5 // 64))
busy = ["taskset", "-c", node.cpus, "timeout", "60", "sh", "-c", "while :; do :; done"]
programs = [net.spawn(busy) for _ in range(opt("spin", 3))]
for block in blocks:
    count = N(block.count)
    L.blast(block.buf, count, count, *net.dest([node]), D(time.time()), D(RATE))
for program in programs:
    program.terminate()

net.blocks = {block.slot: block for block in blocks}
for _ in range(5):
    settle(net, node)
    result = net.check(node.tails[0], slots=range(1000 - BLOCKS * 5 // 7, 1000))
    outcomes = node.outcomes()
    is_told = result.count.get("lost_at_socket", 0) == outcomes.get("socket_drop", 0)
    is_counted = sum(outcomes.values()) == sum(block.count for block in blocks)
    if is_sound := is_told and is_counted and result.blocks - len(result.missing) >= 3:
        break
print(sys.argv[2:], f"{result.blocks - len(result.missing)} blocks", result.count, facts(net, node))
sys.exit(int(bool(result.bad) or not is_sound))
