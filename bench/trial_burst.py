"""A leader whose node has eight cores submits 40 MB blocks in 200 ms slots, with three calls open as docs/leading.md says (conns=1: on one connection).
Exits 1 if most blocks take over a slot and a tenth. control=1: blocks of 10 MB."""
from stress_rig import *
net = Net(nodes=3, layout=[8, 3, 3], leaders=1, slot_ms=200, kinds="follow", sets=325 if opt("control", 0) else 1298)
def hook(s,n,b):
    while b.made<b.sets: time.sleep(.002)
net.hook=hook; until(net.t0 + 1); a = now(); up = net.nodes[0]
if perf := opt("perf", ""): sp.run(["perf", "record", "-q", "-g", "-F", "1999", "-o", perf, "-p", str(up.p.pid), "--", "sleep", "2"])
until(a + opt("secs", 4)); z = now(); wrong = net.finish(); took = sorted((max(b.ok[:b.sets]) - b.sent[0]) * 1000 for b in (net.truth[x - FIRST] for x in net.slots(a, z)))
print(f"{len(took)} blocks in {(z - a) / net.slot_s:.0f} slots; first call to last Ok: least/median/most {J([took[0], took[len(took) // 2], took[-1]])} ms; the leader's node uses {up.rate('cpu_total', a, z):.1f} of 8 cores {up.threads(a, z)}")
leave(int(took[len(took) // 2] > 1.1 * net.slot_ms or bool(wrong)))
