"""`history` and `fetch` are called rightly while the node is cut off, down, and catching up. Exit
code 2 is for bad usage or files, where a retry does not help. Control: the node stays up.
"""

from rigs.basics import opt, sleep
from rigs.cluster import main


async def case(net):
    net.flags = dict(log_limit="64MiB")
    a, b = nodes = net.members(2)
    net.schedule(lambda slot: b.key)
    await net.start(nodes)
    block = net.block(net.tip())
    codes = {}
    assert all([await b.submit(one.fragments) for one in block.sets])
    await sleep(0.5)

    async def ask(state):
        codes[state] = [
            (await a.command(*words))[0]
            for words in (
                ("history", block.slot - 5, block.slot + 5),
                ("fetch", block.slot, block.id),
            )
        ]

    await ask("up")
    if not opt("control", 0):
        net.cut([a], [b])
        await sleep(6)
        await ask("cut off")
        await a.stop()
        await ask("down")
        await a.start()
        await ask("catching up")
    net.say("exit codes of history and fetch:", codes)
    return any(2 in pair for pair in codes.values())


main(case)
