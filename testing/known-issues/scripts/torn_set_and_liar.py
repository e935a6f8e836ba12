"""A lone node's last commit loses the bytes of its set, as in a power cut. The set's leader then
breaks a rule that only that set can prove, and at last the set comes again.

  kind=chain|equivocation|overlap    forget=1 deletes `log/torn` first, as the manual allows

Exit 1 if a conflict has no proof that holds, none comes in the end, a consumer gets a `block`
meanwhile, or `log verify` fails. control=1 loses nothing.
"""

import collections
import random
import signal

from rigs.basics import CONTROL, opt, sleep, until
from rigs.blocks import make_set
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import verify
from rigs.log_files import commits, flip, segments
from rigs.records import Recorder


async def case(net):
    leaders(net)
    net.versions, node = collections.defaultdict(list), Node(net, "n0", log_limit="64MiB")
    await net.start([node])
    slot, kind = net.tip() + 1, opt("kind", "chain")
    block = net.block(slot, sets=3)
    net.versions[slot] += [block, block]
    tail = Recorder(net, "tail", [node], "tail", "--from-slot", slot)
    for number, one in enumerate(block.sets[:2]):
        net.send(one.fragments, [node])
        await until(lambda: tail.counts["range"] > number, 5)
    await node.stop()
    _, records = commits(segments(node)[0])[0][-1]
    (at,) = [at for _, _, at, size in records if size > 1000]
    if not CONTROL:
        flip(segments(node)[0], at + 1000)
    await net.start([node])
    if opt("forget", 0):
        await sleep(1)
        await node.stop(signal.SIGTERM)
        (node.data / "log/torn").unlink(missing_ok=True)
        await net.start([node])

    start = dict(chain=32, equivocation=16, overlap=20)[kind]
    rival, _ = make_set(net.leader[slot], slot, 16, start, bytes(32), 1, True, random)
    net.send(rival.fragments, [node])
    await sleep(1.5)
    net.say("before the set comes:", tail.story(slot))
    for _ in range(2):
        net.send(block.sets[1].fragments + rival.fragments, [node])
        await sleep(1)
    conflicts = [e for e in tail.events if e["event"] == "conflict"]
    verified = verify(node)
    net.say(tail.story(slot), [len(e["proof"]) for e in conflicts], verified.stdout)
    return verified.returncode or tail.blocks or not (conflicts and conflicts[0]["proof"])


main(case)
