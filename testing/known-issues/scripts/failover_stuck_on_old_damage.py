"""`tail A B` is up to date on A. B's log has old damage, in events that the consumer has had: a
segment that is cut short, or one flipped bit in a conflict's proof. B is ready, and serves a
live consumer. A is killed.

Exit 1 if the consumer gets no new block within 15 s. The control leaves B's log whole.

Options: how=cut|proof
"""

import json
import os
import signal
import subprocess

from rigs.basics import opt, sleep, spans, within
from rigs.blocks import Block, Key
from rigs.chains import give
from rigs.cluster import Consumer, Node, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="32MiB")
    keys = [Key(x) for x in "abc"]
    net.schedule(lambda s: keys[s % 3])
    a, b = nodes = [Node(net, "a"), Node(net, "b")]
    await net.start(nodes)
    out, err = net.folder / "out", net.folder / "err"
    subprocess.Popen(
        [net.binary, "tail", "--json", "--data-dir", a.data, "--data-dir", b.data],
        stdout=out.open("w"),
        stderr=err.open("w"),
    )

    def had():
        return {
            e["slot"]
            for e in map(json.loads, out.read_text().split("\n")[:-1])
            if e["event"] == "block"
        }

    first = net.tip() + 1
    for slot in range(first, first + 45):
        await net.at(slot)
        await give(net, net.block(slot, sets=8), *nodes)
        if slot == first + 8:
            lie = Block(net.leader[slot], slot, None).sets[0].fragments[0]
            net.send([lie], nodes)
    assert await within(lambda: had() == set(net.signed), 5) and "equivocation" in out.read_text()
    await b.stop(signal.SIGTERM)
    segments = sorted(p for p in (b.data / "log").iterdir() if p.stat().st_size > 100000)
    if opt("control", 0):
        pass
    elif opt("how", "cut") == "cut":
        os.truncate(segments[1], 200000)
    else:
        for path in segments:
            if (at := path.read_bytes().find(lie[200:260])) >= 0:
                with path.open("r+b") as file:
                    file.seek(at)
                    file.write(bytes([lie[200] ^ 1]))
    await net.start([b])
    live = Consumer(b, "--live")
    await sleep(1)
    await a.stop()
    begin = net.tip() + 1
    for slot in range(begin, begin + 38):
        await net.at(slot)
        await give(net, net.block(slot, sets=1), b)
    await sleep(1)
    new = {s for s in net.signed if s >= begin}
    assert new <= set(live.blocks) and await b.ready()
    lines = err.read_text().splitlines()
    net.say(
        (
            f"B is ready, and gave its live consumer all {len(new)} new blocks. The consumer of "
            f"both lacks {spans(new - had())}, and wrote {len(lines)} lines:"
        ),
        set(lines),
    )
    return new - had()


main(case)
