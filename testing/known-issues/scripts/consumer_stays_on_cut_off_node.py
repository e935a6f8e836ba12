"""`tail` is given two of four members. The first is cut off from all, and says so. The second goes
on.

Exit 1 if for 30 s `tail` gives neither a block nor a message (docs/consuming.md "for as long as
that node works"). The control kills the first.
"""

from rigs.basics import CONTROL, sleep, within
from rigs.chains import chain, leaders
from rigs.cluster import Consumer, main


async def case(net):
    net.flags = dict(window_behind=10, log_limit="64MiB")
    a, b, *_ = nodes = net.members(4)
    leaders(net)
    await net.start(nodes)
    chain(net, nodes)
    tail = Consumer(a, "--data-dir", b.data)
    await sleep(3)
    assert tail.blocks

    def said():
        return (a.folder / f"tail-{tail.name}").read_text()

    if CONTROL:
        await a.stop()
    else:
        net.cut([a], nodes[1:] + ["127.0.1.1"])
    await sleep(1)
    had = len(tail.blocks)
    await within(lambda: len(tail.blocks) > had + 5, 30)
    net.say(
        "new blocks:",
        len(tail.blocks) - had,
        "| ready:",
        await a.ready(),
        await b.ready(),
        "| tail said:",
        repr(said()),
    )
    return len(tail.blocks) == had and not said()


main(case)
