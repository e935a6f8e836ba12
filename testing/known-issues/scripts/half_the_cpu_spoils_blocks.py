"""A lone node gets full load. It first has two cores, which shows how much CPU it needs. Then it is
stopped and continued in turns, as under a CPU quota, so that it gets about share=0.5 of that.

Exit 1 if it finishes under 0.8 of the blocks that its share allows, if it does not report its
losses, or if it logs a flood. filter=off has it read sockets. control=1 never stops it.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from rigs.basics import CONTROL
from rigs.load import OPT, Net, bg, cpus, events, opt, pin, until
from rigs.load_faults import facts, settle, verdict

FREE, SHORT, CORES, TURN_S = range(1000, 1006), range(1006, 1036), 2, 0.02

OPT["bare"] = 1
args = ["--kernel-filter", opt("filter", "auto"), "--log-limit", "2GiB"]
net = Net(lead_in=2, args=args)
node = net.nodes[0]
node.cpus = cpus(0, CORES)
pin(CORES)
# A slow disk would be a second limit.
Path(node.dir).mkdir()
subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", node.dir])
net.up()
net.bogus([node], net.at(FREE.start), net.at(SHORT.stop))
leader = bg(net.lead, range(FREE.start, SHORT.stop), 1298, [node], weather=True)
until(net.at(FREE.start + 1))
first = node.cpu()
until(net.at(SHORT.start))
before = node.cpu()
needed = (before - first) / (len(FREE) - 1) / 0.4
while not CONTROL and (now := time.time()) < net.at(SHORT.stop):
    if node.cpu() - before > opt("share", 0.5) * needed * (now - net.at(SHORT.start)):
        node.p.send_signal(signal.SIGSTOP)
    time.sleep(TURN_S / 2)
    node.p.send_signal(signal.SIGCONT)
    time.sleep(TURN_S / 10)
leader.join()
share = 1 if CONTROL else (node.cpu() - before) / len(SHORT) / 0.4 / needed
settle(net, node)

result = net.check(node.tails[0])
got = {it["slot"] for it in events(node.tails[0]) if it["event"] == "block"}
kept = len(got.intersection(SHORT))
is_told = result.count.get("lost_at_socket", 0) == node.outcomes().get("socket_drop", 0)
has_flood = "a flood of bad packets" in Path(net.dir, "n0.log").read_text()
print(sys.argv[2:], f"{kept} of {len(SHORT)} blocks on {share:.2f} of {needed:.2f} cores")
print("".join(".#"[it in got] for it in SHORT), f"{is_told=} {has_flood=}", facts(net, node))
node.kill()
subprocess.check_call(["umount", "--lazy", node.dir])
verdict(net, result.bad or has_flood or not is_told or kept < 0.8 * share * len(SHORT), lag=0.25)
