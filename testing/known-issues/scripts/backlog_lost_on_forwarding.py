"""A member with `forward-to` is down for 20 s, and catches up. The lone node behind it must then
get every block. The chain takes 0.16 Gbit/s.

  how=link   the member has a link of 1 Gbit/s, as its `upload` says, which queues 6 MB
  how=pause  the link has no limit, but the member is paused for 2.5 s while it passes blocks on
control=1: with how=link, the member stays up. With how=pause, it is not paused.
"""

import signal
import subprocess
import sys
import time

from rigs.load import base58, opt
from rigs.load_faults import Cluster

HOW, CONTROL, MBIT = opt("how", "link"), opt("control", 0), opt("mbit", 1000)


def wait_for(holds, seconds):
    deadline = time.time() + seconds
    while not (value := holds()) and time.time() < deadline:
        time.sleep(0.01)
    return value


def forwarded():
    try:
        return member.metrics().get("relay_packets_total", 0)
    except OSError:
        return 0


def run(*commands):
    for words in commands:
        subprocess.run(words.split(), check=True)


net = Cluster(nodes=3, cluster=False, args=["--owners", "1", "--log-limit", "1500MiB"], lead_in=5)
source, member, lone = net.nodes
for node in member, lone:
    node.ip = f"10.9.0.{node.i + 1}"
    run(f"ip address add {node.ip}/32 dev lo")
with open(net.dir + "/two.txt", "w") as peers:
    for node, upload in (source, "10Gbit"), (member, f"{MBIT}Mbit"):
        peers.write(f"{base58(node.key.pk)} {node.ip}:{node.port} 100 upload={upload}\n")
        node.args += ["--identity", node.ident, "--peers", peers.name, "--upload", upload]
member.args += ["--forward-to", f"{lone.ip}:{lone.port}"]
if HOW == "link":
    run(
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {MBIT}mbit quantum 60000",
        f"tc qdisc add dev lo parent 1:1 pfifo limit {opt('queue', 100)}",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip src {member.ip}/32 flowid 1:1",
    )
else:
    member.args += [w for port in range(3) for w in ("--forward-to", f"127.0.0.1:{13000 + port}")]
net.up()
stays_up = CONTROL and HOW == "link"
if not stays_up:
    member.kill(signal.SIGTERM)
net.feed(range(1000, 1050), 100, to=lambda _: [source])
if not stays_up:
    member.start()
for _ in range(8 if HOW == "pause" and not CONTROL else 0):
    before = forwarded()
    if not wait_for(lambda: forwarded() > before + 60_000, 5):
        break
    member.p.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    member.p.send_signal(signal.SIGCONT)
assert wait_for(lambda: not net.record(member.tails[0]).lacks, 60)
wait_for(lambda: not net.record(lone.tails[0]).lacks, 20)
got = net.record(lone.tails[0])
print("the lone node lacks", len(got.lacks), "of 50 blocks;", dict(got.count))
print({k: v for k, v in member.metrics().items() if k.startswith("relay_") and "bytes" not in k})
assert not got.lacks or not got.count["overload:"], "the lone node lost packets by itself"
sys.exit(bool(got.lacks))
