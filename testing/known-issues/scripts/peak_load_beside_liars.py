"""A lone node gets peak load, of which a part is unfinished sets from a third of the leaders.

Exit 1 if an honest block is lost. The defaults need 16 quiet cores, of which the node gets `cores`.
sets and copies size the honest blocks. lies, bogus and repeats are packets a second: of k:k sets
that lack one fragment, of forgeries, and of the first four blocks. control=1 has no liar.
"""

import array
import random
import sys
import time

from rigs.load import LIAR, D, Key, L, N, Net, Sets, bg, cpus, each, opt, pin, until
from rigs.load_faults import chain, facts, raw, settle, verdict

SLOT_S, FIRST, SENDERS = 0.2, 1000, 4
R, k, lie_rate = random.Random(7), opt("k", 32), opt("lies", 150_000)
slots = range(FIRST, FIRST + opt("slots", 48))
bad = [] if opt("control", 0) else [s for s in slots if (s - FIRST) // 4 % 3 == 2]
blocks = chain([s for s in slots if s not in bad], opt("sets", 1298))
lying_sets = min(65536 // k, 16384, int(lie_rate * 3 * SLOT_S / (k - 1)))
lies = each(lambda s: Sets(LIAR, s, lying_sets, k, k, end=False, frm=k // 2 + 1, keep=k - 1), bad)


def shares(plan):
    """Deals (seconds, fragment) out to the senders."""
    plan.sort()
    return [
        (array.array("i", [i for _, i in part]).tobytes(), array.array("d", [t for t, _ in part]))
        for part in (plan[s::SENDERS] for s in range(SENDERS))
    ]


def send(buffer, share, start):
    indices, due = share
    sent = (D * len(due)).from_buffer_copy(due)
    L.send_plan(buffer, indices, sent, N(len(due)), *net.dest([node]), D(start))
    net.lag = max([net.lag, *(sent[j] - start - due[j] for j in range(0, len(due), 997))])


count, copies, repeat_rate = blocks[0].count, opt("copies", 2.0), opt("repeats", 0)
honest = shares(
    [
        (SLOT_S * i / count + (R.random() < 1 / 3) * R.uniform(0, 0.05), i)
        for i in range(count)
        if R.random() > 0.03
        for _ in range(int(copies + R.random()))
    ]
)
repeats = range(int(repeat_rate * SLOT_S * (len(slots) - 4)))
repeated = shares([(j / repeat_rate, R.randrange(4 * count)) for j in repeats])
first_blocks = b"".join(map(raw, blocks[:4]))

net = Net(bad=bad, args=["--slot-ms", "200"])
net.genesis = round(time.time() + 2 - FIRST * SLOT_S, 3)
net.at = lambda slot: net.genesis + slot * SLOT_S
net.blocks, node = {b.slot: b for b in blocks}, net.nodes[0]
node.cpus = cpus(0, opt("cores", 8))
pin(opt("cores", 8))
assert node.start().ready(10) is not None

# The forger counts slots of 400 ms, so it gets a genesis of its own.
times = map(D, (net.at(FIRST) - 0.4 * FIRST, net.at(FIRST), net.at(slots.stop)))
model = Sets(Key("forger"), 5, 1).frag(0) + bytes(25)
threads = [bg(L.bogus, model, *net.dest([node])[:2], *times, D(opt("bogus", 50_000)), 0)]
threads += [bg(send, first_blocks, share, net.at(FIRST + 4)) for share in repeated]
threads += [net.blast([b], [node], net.at(FIRST + 3 * i), lie_rate) for i, b in enumerate(lies)]
for block in blocks:
    until(net.at(block.slot) - 0.1)
    threads += [bg(send, block.buf, share, net.at(block.slot)) for share in honest]
for thread in threads:
    thread.join()
cores = node.cpu() / len(slots) / SLOT_S
# The consumer reads afterwards, which leaves its cores to the senders.
tail = node.tail("--from-slot", str(FIRST))
settle(net, node)
result = net.check(tail)
print(f"of {result.blocks} blocks, these were lost: {result.missing}", result.bad, result.count)
print(sys.argv[2:], facts(net, node), f"cores={cores:.1f}")
verdict(net, result.bad or result.missing, lag=0.25)
